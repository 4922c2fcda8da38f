# A restarted replay coordinator exited before a machine had reconnected

**Found by** the analysis of a CI failure. That worker ran for 15 more minutes, and exited with 1.

**Cause.** `is_end_delivered` knew only the machines that had reported to this process.

**Fix.** After a restart, unknown machines count as silent since the start, and get the same six failure timeouts. Storing the machines would change the progress file's checksum.

The CI failure itself was a race of `test_a_cluster_reassigns_intervals_and_signs_its_result`: SIGSTOP also stops the thread that writes a snapshot. The test now blocks the runner until the coordinator has one, and then pauses it. No assertion changed.

**Test.** `test_a_restarted_coordinator_waits_for_machines_that_have_not_reported_again` in tests/replay/test_replay_endings.py.

**Cost.** A restarted coordinator with `--exit-when-done` runs for at least six failure timeouts.
