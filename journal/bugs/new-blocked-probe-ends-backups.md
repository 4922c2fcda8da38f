# One blocked probe ended all backups

**Found by** the independent test of the fixes to the operator's tools. After a hung mount was replaced, no backup was tried again. It was a regression of [the probe](new-silent-backup-store.md).

**Cause.** To leave no more blocked threads, each attempt waited for the previous probe, which never returned.

**Fix.** That probe is replaced after a delay that doubles up to two minutes.

**Test.** `tests/cluster/coordinator/test_silent_backup_store.py::test_a_probe_that_stays_blocked_does_not_prevent_later_attempts`.
