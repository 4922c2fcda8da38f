# A paused worker never learned that its replay had ended

**Found by:** the independent test of the operator's tools.

**How it showed:** The coordinator exited after one failure timeout of silence, and the worker stayed.

**Cause:** It waited only for the machines that could still get intervals.

**Fix:** It also waits for lost ones, for the six failure timeouts that a ring has.

**Test:** `test_a_paused_machine_still_learns_of_the_end` in `tests/audit/test_interval_coordinator.py`; seen to fail
without the fix.

**Cost:** After a crash near the end, the coordinator exits that much later.
