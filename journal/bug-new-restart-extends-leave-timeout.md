# The restart of a leaving machine's workers reset the handover's timeout

**Found by** the independent test of the cluster fixes. With one peer paused, and the worker killed 15 s after SIGTERM, the machine gave up after 56 s instead of 26 s.

**Cause.** A regression of [the restart](bug-new-killed-worker-reports-lost-coordinator.md). The new worker counted from its own start, and took chunks that were confirmed again for progress.

**Fix.** The supervisor gives restarted workers a deadline, 2T before the end of the timeout since the notice, and restarts none after it. A worker has at least T to ask the leader.
The supervisor then copies for as long as there is progress. A restart for a switch has no deadline, because that handover begins only after the switch.

**Test.** `test_restart_of_killed_workers_does_not_extend_the_timeout`. The tester's script takes 26 s, and 31 s instead of 46 s with a paused worker.

**Cost.** If the workers are killed after the deadline, the supervisor uses the stored list of peers, and takes the coordinator of a running job for lost.

**Open.** With a paused peer and no restart, giving up takes 41 s, as it did before: the last requests to that peer each wait for T. An expected failure in the same file shows it.
