# No step was saved while machines crashed in turn

**Found by** the independent check of recorded client requests.

**How it showed.** With `--save-interval 45` and a crash every 8 s, nothing was saved for 144 s.

**Cause.** Only the workers had the time of the last save, and each joiner began its timer anew.

**Fix.** The leader has that time too (`save_deadline.py`). At each pass it sends `RequestSave` if a save is overdue, and a generation that starts then begins with one. A new term's first save is due at once.
A save at every generation's start would also have ended this case. It took 370 ms of [a large crash](../patch-and-switch.md), and would again tie the bound to an event.

**Test.** `test_saves_keep_their_interval_while_machines_crash_in_turn` and `test_leader_requests_the_save_of_workers_whose_timers_are_late` in `tests/simulation/test_manual_bounds.py` failed before.
`test_all_bounds_hold_under_random_churn` asserts all bounds every 50 simulated ms.

**Cost.** One save after each change of leader, and one new message.
