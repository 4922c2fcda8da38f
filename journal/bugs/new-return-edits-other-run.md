# A return to a finished run edited the next job's run

**Found by** the independent test of the core. Job B differed from the finished job A only in an exclusion, and was stopped at step 100. A's coordinator, with an empty store, answered step 100 instead of 200, and edited B's run, which B could then never resume.

**Cause.** Any unfinished run with equal settings counted as the leader's own, even if its machines had also finished a run of exactly this job.

**Fix.** Machines report the revisions of each run. A run without the leader's revision belongs to another job if one of its machines has, or has deleted, a finished run with that revision.
Before an edit, a leader without a store waits for further machines as it does before a new run.

**Test.** `test_finished_run_is_preferred_to_an_edit_of_the_next_job` and `test_return_to_a_deleted_run_does_not_edit_the_next_job` fail without the fix. The reproduction script passes, also with `--reversed`.

**Cost.** `StoredRun` and `history.summary` have `job_hashes`. An edit of B into exactly A needs B's store.

**Open.** If no machine that knows A connects in time, the input equals that of a valid edit after a lost store. An expected failure in the same file shows it.
