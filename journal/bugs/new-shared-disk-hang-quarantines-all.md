# A hang of all disks quarantined all machines

**Found by** the independent fault test. No data was at risk, but the job waited for the quarantines and probations, and each repetition doubled them.

**Cause.** `Roster.check_heartbeats` reported each disk stall by itself. Only the detector of blocked training threads had the majority test.

**Fix.** If more than half of the machines have a stalled disk, none is blamed, and the job is `paused` with their names (`health/disk_stalls.py`).

| Detail | Reason |
|---|---|
| A stall counts for the majority from 2T on, and the majority lasts T longer than it is seen | The operations of one hang start, end and are reported at different times |
| A quarantined machine whose disk stalls is not counted | Disks that fail in turn are each quarantined |
| Every other quarantined machine counts as working | Without them, two hung disks of five paused a job that two evicted machines could have continued |
| After a `stop`, and in a final state, all hung disks are quarantined as before | Nothing may wait for them |

**Cost.** If most disks hang at once and for ever, the job stays paused until those machines are stopped, although the rest might have continued.

**Tests.** `tests/simulation/test_shared_disk_hangs.py`.
With real workers and a blocked `fsync` on 2 of 2, 3 of 3 and 3 of 5 machines, nobody was quarantined (one run each).

**Limit.** A hang shows only in an operation. If one machine alone has one under way for T, it was quarantined before the others showed theirs. [Probes](KB52-idle-disks-hide-shared-hang.md) ended that.
