# A bundle or backup as `--run-dir` or `--data-dir` lost its checkpoints

**Found by** the independent test of the operator's tools.

**How it showed.** The retention of the new run deleted them.

**Cause.** All three kinds of directory have the same `checkpoints/`.

**Fix.** The lock that every process takes first refuses a bundle or backup, with exit code 2.

**Test.** `test_bundle_or_backup_is_refused_as_a_run_or_data_directory` fails on e7e2432, and passes now. The script `operations/bundle_or_backup_as_directory` exits 0.
