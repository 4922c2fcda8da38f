# The monitor ended a coordinator that waited for FUSE or a firewall

**Found by** a review of [the monitor](damaged-coordinator-hangs.md), and reproduced with the real coordinator. No data was at risk; the coordinator needed a restart.

| Case | Cause | Fix |
|---|---|---|
| The event loop waits for a FUSE mount whose server honors interrupts, as for a log | That wait has the state of sleep, and the probing signal is delivered | The main thread's `wchan` names FUSE, so the time does not count |
| A firewall accepts the handshake, and resets the request | Every reset counted as the process's | A reset of a request that the kernel has not acknowledged is the network's |

An expired certificate, a FUSE server that ignores interrupts, and a firewall that resets the handshake ended no coordinator, and now have tests.

**Limit.** A kernel without symbol names has no `wchan`, and behaves as before.

**Tests.** `test_a_coordinator_that_waits_for_a_fuse_mount_survives` and `test_a_coordinator_behind_a_firewall_survives`.
