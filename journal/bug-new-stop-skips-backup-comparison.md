# A stop after the job's end does not compare the backup (open)

**Found by** the independent test of the backup and audit fixes. The backup of a finished job was deleted, and `stop` and SIGTERM exited with 0 without rewriting it.

**Cause.** After the last backup, the comparison runs only every `--backup-interval`.

**Not fixed.** Repeating the last backup would move the state from `finished` back to `running`, and make an outage fail a shutdown whose backup is complete. No fix was tried.

**Test.** `tests/cluster/test_backup_revisions.py::test_a_stop_after_the_end_rewrites_a_deleted_backup`, expected to fail.
