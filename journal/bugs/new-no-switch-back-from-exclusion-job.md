# No switch back from a stopped job that differs only in its exclusions

**Found by** the independent test of the fixes to handovers and the next job.

**How it showed.** Every worker exited 2 when the earlier job's coordinator returned.

**Cause.** An unfinished run with equal settings was taken for that of another cluster.

**Fix.** A machine that keeps the leader's run switches to it.

**Test.** `test_machines_switch_back_from_a_stopped_job_with_other_exclusions`.
