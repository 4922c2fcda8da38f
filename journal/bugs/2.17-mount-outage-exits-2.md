# An outage of the backup's mount exited with 2

**Found by.** The independent test of the operator's tools.

**Symptom.** With a FUSE mount whose daemon was gone, the coordinator exited with 2, which systemd does not restart.

**Cause.** Every `OSError` counted as a wrong path.

**Fix.** Only the error numbers of a wrong path or missing permission do. With any other the job starts, and reports `backup_error`.

**Test.** `test_an_outage_of_the_mount_does_not_prevent_a_start` in `tests/cluster/coordinator/test_backup_content.py`.

**Cost.** None.
