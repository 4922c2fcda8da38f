# SIGTERM during the start of `worker` ignored the running coordinator

**Found by** the independent test of the cluster. Two machines got SIGTERM while they loaded their kernels, and exited 0. Two others, which had joined since, had no chunk.

**Cause.** Until the first connection, a machine knew only the peers of its last start.

**Fix.** If those do not confirm everything at once, the start goes on, and the workers leave like any others. They wait for their first attempts to connect.

**Test.** `tests/cli/test_leaderless_leaves.py::test_machine_that_gets_sigterm_during_its_start_asks_the_coordinator`.

**Cost.** That machine exits only after its kernels are compiled.
