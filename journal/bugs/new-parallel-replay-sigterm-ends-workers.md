# SIGTERM to the coordinator of intervals ended its workers

**Found by:** the independent test of the operator's tools.

**How it showed:** With `--exit-when-done`, the restarted coordinator had no machines.

**Cause:** The reply said that the replay was done.

**Fix:** After a signal it does not, as on a ring.

**Test:** `test_sigterm_does_not_tell_the_machines_that_the_replay_is_done` in
`tests/audit/test_interval_coordinator.py`; seen to fail without the fix.
