# An earlier job file removed an excluded value from the backup

**Found by** the independent test of the backup and audit fixes. A new run without a value that matched no record yet wrote a newer manifest, and the next dataset included that value's record. It was a regression.

**Cause.** Only the resolved jobs were compared, and those were equal.

**Fix.** Each backup compares the newest intact manifest's lineage with the run's. `train` also compares the job file's values at its start.

**Test.** `tests/cluster/coordinator/test_backup_revisions.py::test_a_run_without_an_excluded_value_does_not_replace_the_backup`, which failed without the fix.
