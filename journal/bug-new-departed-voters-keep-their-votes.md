# Machines that handed over an inactive run keep their votes

**Found by** the independent test of the fixes to handovers and the next job.

**How it showed.** The run went on to step 20 on the new machines. The old machines alone, with an empty store, then answered step 10.

**Cause.** An inactive run has no leader, so only the receivers note that the votes are gone.

**Not fixed.** A mark on the leaving disk is the next thing to try. It must not block a cluster whose machines all return after they were shut down one by one. The handover of inactive runs stays, because without it the run was lost.

**Test.** `test_machines_that_handed_over_an_inactive_run_answer_no_older_step` is expected to fail.
