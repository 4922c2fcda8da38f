# A damaged first event failed every backup

**Found by.** The independent test of hardware faults.

**Symptom.** After one altered byte in `events.jsonl`, no backup completed.

**Cause.** The copy is named by the time in the first line, which was decoded unchecked.

**Fix.** The first well-formed line names it. An unreadable log fails no backup, and repeated lines are read once.

**Test.** `test_a_damaged_first_event_does_not_prevent_the_backup` in `tests/cluster/coordinator/test_backup_content.py`.

**Cost.** None.
