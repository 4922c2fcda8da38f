# A machine that missed a run's end blocked a next job with other exclusions

**Found by** the independent test of the fixes to handovers and the next job.

**How it showed.** The machine exited 2. If it connected first, the coordinator did.

**Cause.** Only the machine's own record said whether its run had finished. A leader also kept the run id of the first machine, and so refused the job as an edit.

**Fix.** Any machine that saw the end speaks for the others. Until it has found a head, a leader without a record of its own drops a run id that such a
machine reports as finished, and checks that run's machines again. Every read quorum leads to a voter of the last record, so the order of connections no longer matters.

**Test.** Both cases of `test_machine_that_missed_the_end_joins_a_job_with_other_exclusions`.
