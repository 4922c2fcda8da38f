# After SIGTERM to the coordinator, its machines refused the next job

**Found by** the independent test of the job lifecycle. The coordinator exited with `stopped`, and the next job made every worker exit 2.

**Cause.** Machines learn of an end from `Done` or from the record. SIGTERM sends neither, because the workers must stay for another coordinator.

**Fix.** The leader sends `CoordinatorStopped`, which marks the run as ended like `Done`, but ends no worker. The mark lapses when a later leader continues the run.
A mark in the record was rejected: one more record during a shutdown would shrink the voters to the machines that are left.

**Test.** `test_terminated_coordinator_tells_the_workers_that_the_job_has_stopped`. **Cost.** None.
