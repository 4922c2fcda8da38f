# A machine whose worker was killed after SIGTERM never asked the coordinator

**Found by** the independent test of the recent fixes. In a shutdown beside a running coordinator, a machine whose worker was paused or killed exited with 5: "the coordinator was lost without notice".
The test for this fix showed the opposite error after a job's end: a paused worker had missed two replacements, and its machine exited with 0 without giving them its earlier run.

**Cause.** Only workers talk to the leader. If none reported, the supervisor guessed from whether the job had been running, and used a list of peers that might be old.

**Fix.** Unless the known peers confirm everything, the supervisor starts the workers once more with SIGTERM pending, as after SIGTERM during its start. It guesses only if they report nothing again, or after a second Ctrl-C.

**Limit.** If the coordinator of a running job exits while the worker is paused, its notice is lost, and the exit code stays 5. The machine cannot tell that from a crash.

**Tests.** `test_shutdown_with_a_killed_worker_and_a_coordinator_exits_with_0` and `test_machine_whose_paused_worker_missed_the_replacements_hands_over`. The reproduction script passes, also with `--pause`.

**Cost.** One more start of the workers in such a leave.
