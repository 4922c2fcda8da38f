# Workers that got SIGTERM with the leader did not hand over

**Found by** the independent test of faults under load. They exited with 0 in 2 s, and the saved step and the archives had no copy left.

**Cause.** A terminating leader released everybody, and a worker without a connection did not wait.

**Fix.** The leader finishes the handover first. Without one, the machine copies to its last known peers and waits for the next. See [the release condition](../handover-confirmation.md).

**Test.** `tests/simulation/test_handover.py::test_leader_that_gets_sigterm_with_the_machines_finishes_their_handover`, `tests/cli/test_planned_leaves.py::test_machines_hand_over_without_a_coordinator_and_the_last_ones_exit_with_0`. The script passes. Cost: the leader exits up to 4T later, and a worker waits up to 25 s for a crashed coordinator while other machines run.
