# Paused peers with a new coordinator URL counted as shut down

**Found by** the independent test of the last handover fixes. Four machines restarted with a new coordinator URL, and two were paused. The other two left with exit code 0, and copied nothing.

**Cause.** The [fix for peers of another cluster](new-other-cluster-receives-handover.md) made `_may_run` treat `HAS_MOVED` like `HAS_LEFT`, although it comes from a start notice.

**Fix.** That line is undone. In the reproduction script, the two now exit with 5.

**Test.** `tests/cluster/test_shutdown_detection.py::test_silent_peers_with_another_coordinator_url_are_no_shutdown`.
