# A switch to the next job cancelled a handover

**Found by** the independent test of the core. Machines with an unexported run started while the next job trained on two others, and got SIGTERM during their start.
They exited with 0 and "no other machine runs", or with 5, and handed nothing over.

**Cause.** The leader asked for a switch, for which a worker exits. After SIGTERM the supervisor restarted no worker, and knew only the previous job's peers.

**Fix.** If a switch is requested, the supervisor starts the workers again with SIGTERM pending, at most twice. They switch, and hand over with the leader.
A worker that was asked to switch neither gives up nor takes a release until it has stored the request, or its handover times out.

**Test.** `test_machine_that_switches_after_sigterm_hands_over`. In the reproduction script, the three machines exit with 0 after 6 s, and both others have the run.

**Cost.** One more start of the workers in such a leave.
