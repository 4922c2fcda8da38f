# Restarted coordinators took the lease from each other

**Found by** the independent test of the cluster fixes. After `stop` and a restart of all coordinators, 50 terms passed in 61 s without a publication. It was a regression.

**Cause.** Each former leader of the stopped job preempted any leader at each poll, also one that was resuming.

**Fix.** The store names the last term that has kept the job stopped, and only that term is preempted. Preempting once per process would leave the job stopped if a standby regained the lease. The script then needed 2 terms.

**Test.** `tests/cluster/test_coordinator_succession.py::test_a_restarted_leader_preempts_only_a_term_that_keeps_the_job_stopped`, which failed without the fix.
