# A restart cancelled the repair of an unexported run

**Found by** the independent test of this round's fixes, before any release.

**How it showed.** A holder was down when the sweep began. Its chunks kept one copy after it had returned.

**Cause.** The sweep asked only the machines that were up at its start, and then counted as complete.

**Fix.** A machine that is absent at the start, or joins later, stays pending and is asked when it is up.

**Test.** `test_machine_that_is_absent_when_a_sweep_begins_is_asked_later` in `tests/simulation/test_inactive_run_repair.py` failed before.

**Cost.** None.
