# The runs of a backup had no order

**Found by** the second independent test of the core, in five ways. After a resume, the old run's machines or its old `--run-dir` took the job back (step 1429, then 415; with an exclusion, other hashes).
The old run's record in `voters/` outranked the resumed run. An unpublished first record outranked a backup of step 0. And a resume of step 0 waited for the lost voters.

**Cause.** Runs were compared by their steps, although a resume goes back on purpose. "Is a resume" was tested with `run.origin`, which step 0 does not need.

**Fix.** A run's records name the runs that the backup had when it began, and those never count again. An unpublished first record counts as none. `Context.origin_step` says whether the leader resumes.

**Tests.** `test_old_run_does_not_return_after_a_resume`, `test_backup_of_step_zero_resumes_on_new_machines`, `test_unpublished_first_record_yields_to_the_step_zero_of_the_backup`.

**Cost.** To return to the old run on purpose, give it another `--backup`.
