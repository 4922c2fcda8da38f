# A faulty machine confirmed its own mismatch

**Found by:** a reading of the code, and shown by the independent test of the operator's tools.

**How it showed:** After the coordinator's restart it reported first, and an honest bundle got `mismatch`.

**Cause:** The new coordinator knew no other machine yet.

**Fix:** For one failure timeout after its start, it expects others.

**Test:** `test_a_machine_does_not_confirm_its_own_mismatch_after_a_restart` in
`tests/audit/test_interval_scheduler.py`; seen to fail without the fix.
