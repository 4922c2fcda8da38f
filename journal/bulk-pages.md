# The pages of the weekly job

## Problem

From an object store, the weekly job on 64 x 8 cores took 1.3 s a step, where the synthetic source took 0.43 s. Its first step came after 115 s, and each change of machines waited 1.5 to 6.5 s for pages. It had blocks of 16 records.

| Evidence | Cause |
|---|---|
| A window of four steps had 29,752 pages, and took 0.8 to 1.0 s | Margins of a quarter of the slice on both sides, in one burst that began with the sums |
| Even 2,136 pages took 449 ms. In the profiles, 0.75 threads were in the reading of shards at any time, although the GIL was mostly free | Each request opened, read and closed about 32 shards from Python. That is three releases of the GIL for each, in 63 threads |
| Nearly every step widened its window | After each change the work split began undamped, and moved slices by up to half of their size |
| The links were full for 50 s, and the save of step 0 took up to 23 s | Shares and second copies, 4.5 GB a machine, each shard with an fsync. That the save waited for the disks is a guess |
| 87 idle threads after ten generations | Executors in a reference cycle |

The roofline is 6 MB a machine and step, since both machines of a pair read 65,536 records. That is 50 ms of a link, which is idle for the last 85 ms of each step.

## Changes

1. One kernel call opens, reads and closes all shards of a request. Open descriptors would save little more, and would have to follow deletions by other processes.
2. A large slice has no margin. Each step fetches what its window lacks, about 6% of its pages, while the step before it runs.
3. The next window comes in parts, each from some of the machines, when a step's last weights have arrived.
4. Restored shares of more than 16 slices start fully damped.
5. Only a cold start downloads at full speed. Second copies and a lost machine's shards wait 75 s, and then move at 1 MiB a step. Shards are not synced, since every page is verified.
6. A lost machine's pages come from the store: four requests a step with blocks of 256. SeaweedFS read 51 KB and used 2 ms of processor time for a range of 24 KB, so it does not read whole chunks.
7. A cold start waits for its shards. Direct reads would be 16,000 requests a step, through one metadata server, beside the downloads.

## Measurements

**None of this has been timed on real machines, and one host does not reproduce the slowdown.** `benchmarks.page_path` with slices of 65,536, on a busy host:

| Machines, block | Code | MB received a step | Processor ms a step | Wait, % of the step |
|---|---|---|---|---|
| 8, 512; three alternating pairs | Before | 5.5 | 28, 28, 36 | 0.4, 0.5, 0.4 |
| | Changes 2 and 3 | 4.0 | 26, 27, 27 | 5.9, 10.8, 5.1 |
| 32, 256; one run each, at a load of 60 to 100 | Before | 6.4 | 35 | 0.9 |
| | Changes 1 to 6 | 4.6 | 43 | 20 |
| 32, 16; likewise | Before | 6.4 | 47 | 0.9 |
| | Changes 1 to 6 | 4.6 | 66 | 29 |

So the bytes fall by 28%, but the requests for missing pages cost more processor time on 32 machines than the margins did. The benchmark's wait is not the step's: it reads a slice when the step begins, while a worker that fetches rows reads it a whole step earlier.
Large blocks matter, because with blocks of 16 those requests go to every machine.

Eight paired machines with six crashes, and with constants changed so that 6 MB shards took the same paths, gave the chain hash of a local run. While a machine was missing, each requested 32 ranges a step from the store, and steps took 0.3 to 0.7 s instead of 0.12.

## Not built

| Option | Why not |
|---|---|
| Windows of 10 s or more | Slices drift by 4% in three steps and by 9% in twelve. A peer that does not answer also stops the ring |
| A limit on the movement of slices, with a margin that covers it | No request would meet the sums, but a machine of half the speed would need 30 to 70 steps, which is a whole generation. It is the next thing to try |
| A process of its own for the pages | It would end all contention for the GIL, but needs its own address, lifecycle and shared memory |
| Giving each block to a pair that caches it | No pages would travel, but pairs change with every crash |
