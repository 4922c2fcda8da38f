# A resumed bundle ignored its backup

**Found by** the independent test of unattended jobs: after a total loss, the repeated command published step 20 beside its backup of step 343.

**Cause.** Any origin made the leader ignore the backup.

**Fix.** Only the backup that is being resumed is ignored. A run past the origin, or begun from it, is awaited, and `retire --accept-unknown-saves` continues it from the backup.

**Test.** `test_resumed_bundle_waits_for_the_run_in_its_backup`.

**Cost.** As with a job file, the loss of the machines together with `--run-dir` needs an operator.
