# A damaged sidecar replaced the backup's intact copy

**Found by** the independent test of the backup and audit fixes. After a bit flip in the coordinator's `HASH.notation`, `stop` reported a backup that `evaluate` refused. It was a regression of the repair by content.

**Cause.** Files that are not named by their own hash were trusted on the coordinator's disk at every backup.

**Fix.** The coordinator reads them once, right after it has written them at its start. Backups and the HTTP route for sidecars use those bytes. It costs their size in memory. Damage before a start that cannot rewrite them, during an outage of the dataset's store, is still not detected.

**Test.** `tests/cluster/coordinator/test_backup_revisions.py::test_a_damaged_sidecar_of_the_coordinator_reaches_no_backup_and_no_reader`, which failed without the fix.
