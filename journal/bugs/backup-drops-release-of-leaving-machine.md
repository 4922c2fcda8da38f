# With `--backup`, a leaving machine whose vote cannot move is not released (open)

**Found by** a random campaign with two jobs, in 1 of 2 runs of one seed. After SIGTERM, a machine switched about 70 times between two live coordinators, and had not exited after 60 s. It should have exited with 6.

**Cause.** `Handover._finish_handover` sends `Release(is_handed_over=False)` and closes the connection. With `--backup`, the driver defers that message by 0.2T but closes at once, so the worker never receives it. The worker reconnects, and tries its next URL first. Another job's coordinator there makes it switch runs; the restarted worker begins with its first URL, switches back, and repeats the handover.

The handover timeout should end that cycle. Probably it is extended because each restarted worker counts its copies again, and `Leave.record_progress` takes a higher count for progress. That part is from reading alone.

**Proposed fix.** The driver defers the `Close` of a connection until its deferred `Release` is sent. It was found too late for an independent test of a change. Separately, only copies that a receiver lacked should count as progress after a restart.

**Test.** `test_machine_with_an_unmoved_vote_is_released_only_once` is an expected failure. It shows the reconnection with one coordinator, not the switches or the missed timeout. It passed once without `--backup`, and once with a driver that omits that `Close`.
