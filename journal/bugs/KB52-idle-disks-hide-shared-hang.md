# A shared disk's hang quarantined the one machine that used it

**Found by** reading the [fix for shared hangs](new-shared-disk-hang-quarantines-all.md), and shown in the simulator.

**Cause.** A hang shows only in an operation, so idle machines counted as healthy.

**Fix.** While a stall has lasted between T and 3T, the leader's heartbeat asks every machine for a small durable write. A write that takes more than T counts for the majority, but never quarantines its own machine.

**Rejected.** A periodic write on every machine costs an `fsync` for ever, and behind a large save it could look like a hang.

**Test.** `test_hang_of_a_shared_disk_quarantines_nobody[3]` in `tests/simulation/test_shared_disk_hangs.py`, which was a strict expected failure.

**Cost.** Up to ten small writes on each machine for each stall. Above about 330 workers, the heartbeats can be too rare for the probes to count in time (computed).
