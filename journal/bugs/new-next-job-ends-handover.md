# The next job's start ended a handover with exit code 0

**Found by** the independent test of the cluster. Between two jobs, two machines were copying an unexported run. The next coordinator started, the receivers restarted to switch, and the leavers logged that no other machine runs.

**Cause.** One refused connection counted as a shutdown, even from a peer that had just answered. After its switch a receiver also has a new disk id, and ignored requests for the old one.

**Fix.** A peer that vanishes [without a notice](new-restarted-peers-look-like-shutdown.md) is awaited for the handover's timeout. A receiver answers for the disk id of any of its runs.
A leaving machine whose notice a peer did not get answers for one more second, so that such a peer sees the leave and need not wait.

**Test.** `tests/cluster/test_shutdown_detection.py::test_handover_continues_after_its_receivers_switch_runs`.

**Cost.** A shutdown can take one second longer.
