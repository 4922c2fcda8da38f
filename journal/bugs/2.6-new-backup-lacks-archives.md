# The new backup of a restored run lacked its archives

**Found by.** The independent test of the operator's tools.

**Symptom.** `train BACKUP --backup NEW` stored 1 of 8 checkpoints.

**Cause.** Its only backup began before the machines had copied the archives, and their failed uploads counted as success.

**Fix.** The last backup is retried until it has every archive (2.5-archive-upload-not-retried.md).

**Test.** `test_a_failed_archive_is_reported_and_retried_after_the_end` in `tests/cluster/coordinator/test_backup_content.py` restores a finished run into a new
backup.

**Cost.** None.
