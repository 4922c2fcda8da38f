# backup_step was reported below a step of an earlier revision

**Found by** the independent test of the backup and audit fixes. A new run with an added exclusion reported step 20, but a resume took step 25 of the unedited job.

**Cause.** A later step in the backup was accepted whatever its revision, and readers take the highest step.

**Fix.** The backup fails, naming that step, until the run reaches it. Deleting the later step would destroy another run's backup. The cost is that such a run has no backup until then. The script now fails in its set-up, which requires exit code 0 from the `train` that exits with 5; the test has the same trigger.

**Test.** `tests/cluster/coordinator/test_backup_revisions.py::test_a_step_below_that_of_another_revision_is_not_reported`, which failed without the fix.
