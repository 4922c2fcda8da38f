# A parallel replay waited forever on bad data

**Found by:** the independent test of the operator's tools.

**How it showed:** All workers exited with 2, and the coordinator stayed.

**Cause:** A machine did not report why it left.

**Fix:** It reports the error. One pauses the replay if no other machine is left, and two fail it with exit code 2.

**Test:** `test_bad_data_on_two_machines_fails_the_replay` in `tests/audit/test_interval_coordinator.py`; seen to fail
without the fix.
