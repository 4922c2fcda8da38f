# A machine that missed a run's end blocked a next job with other exclusions

**Found by** the independent test of the fixes to handovers and the next job.

**How it showed.** The machine exited 2. If it connected first, the coordinator did.

**Cause.** Only the machine's own record said whether its run had finished.

**Fix.** Any machine that saw the end speaks for it: `test_machine_that_missed_the_end_joins_a_job_with_other_exclusions`.

**Still open.** If it connects first, the leader adopts its run, and refuses the job as an edit. That case of the test is expected to fail.
