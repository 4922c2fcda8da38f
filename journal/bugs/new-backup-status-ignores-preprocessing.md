# The status of a backup ignored its preprocessing files

**Found by** the independent test of the backup and audit fixes. `status` had `backup_step` although a vocabulary was damaged and `export` failed.

**Cause.** It checked only the head and the archives.

**Fix.** It runs the leader's check of the preprocessing files too.

**Test.** `tests/cluster/coordinator/test_backup_revisions.py::test_the_status_of_a_backup_names_a_damaged_preprocessing_file`, which failed without the fix.
