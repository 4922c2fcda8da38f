# A leave did not wait for peers that had crashed before a short term

**Found by** the independent test of the last handover fixes. The coordinator and two of five machines crashed, and a new coordinator ran for a few seconds. The other three then left with exit code 0,
4 s before the two returned. Without the released disks, the job recomputed from step 0.

**Cause.** A change for [a smaller cluster's shutdown](new-shutdown-without-notices.md) counted a peer as shut down if it refused connections and the last leader had never seen it.

**Fix.** That change is undone, because the bug that it fixed loses nothing. The reproduction script then passed.

**Test.** `tests/cluster/test_shutdown_detection.py::test_crashed_peers_that_a_short_term_omits_are_awaited`.
