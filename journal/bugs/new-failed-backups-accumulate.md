# Failed backups filled the backup's disk

**Found by** the independent test of the operator's tools. While the backup had a later step without the run's exclusion, each retry left a checkpoint. The disk was then too full for any backup.

**Cause.** Old steps were deleted only after a manifest had been written.

**Fix.** The first attempt of a term, and each one after a failure, begins by deleting the earlier checkpoints that no manifest names and that are no archives.
The test of that fix found that a paused job still uploaded its one step again for each retry. An intact upload is now used again.

**Test.** `tests/cluster/coordinator/test_backup_revisions.py::test_refused_backups_leave_at_most_one_checkpoint`, and the test after it.
