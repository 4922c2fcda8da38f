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

## After the second run

[Pages still added](slow-machines.md#what-records-from-the-store-add) 0.15 to 0.3 s to a step of 0.73 s. In the profiles of 16 machines they had 287 of the 794 samples that held the GIL.

`benchmarks.page_path` on one busy host, with 16 machines, fixed slices of 65,536, blocks of 256 and 24 measured steps. Constants were patched so that shards of 300 KB behaved like the week's. A *lost* machine is every 63rd shard in no cache,
as is nearly always so with a crash every 30 s. Processor ms for each machine and step, three alternating runs, each change alone:

| | Change | Scenario | Before | After |
|---|---|---|---|---|
| 8 | No large second copies in a short job | Copies running | 33.8, 32.9, 32.5 | 22.5, 22.7, 20.6, and 16% fewer bytes |
| 9 | One search for lost shards in a generation, not one every 5 s | Lost | 48.6, 44.0, 44.9 | 45.2, 48.5, 45.1: no gain. Requests for inventories fell from 1,035-1,515 to 435-615 |
| 10 | `TCP_CORK` around requests and answers | | 21.4, 22.1, 21.3 | 20.8, 19.4, 23.2: no gain |
| 11 | Three parts, from two machines at a time, instead of four from eight; against 8 to 10 and 12 | | 19.8, 22.7, 21.4 | 21.4, 18.5, 20.7. Thread switches fell from 52, 111, 126 to 42, 47, 58 |
| | 8 to 13 | Lost | 48.6, 44.0, 44.9 | 42.5, 41.5, 41.8 |

Changes 9 and 10 stay for what this benchmark lacks: a search asks 63 machines in the week and not 15, and a packet costs more in a tunnel than on loopback. That is reasoning, not a measurement.

12. **Pages survive a failure.** The reader is two steps ahead, so the repeated steps were often in a window that it had dropped, and the running prefetch was discarded. With unchanged slices, the test fetched 3,400 to 5,900 pages again in three of four phases, and now none.
13. **A failure does not pause a cold start** for 5 s, and the next generation's first fetch has one step. Not timed alone.
14. **The window after a short one starts four steps ahead.** See the third run below.

### Are second copies worth anything?

They matter only when the store is down and a machine is lost at once, and then save a pause, never a result. The week's 3.4 GB a machine would take 3,200 steps, and it has 1,240.

| Option | Verdict |
|---|---|
| None at all | A small dataset gets them in seconds, and a job of many hours in a fraction of its time |
| Start when a probe of the store fails | Paced, they come too late. At full speed, one false alarm fills all links for 25 s |
| Above 256 MiB a machine, wait for about as long as they take | Chosen |

This also showed a bug. A shard's delay counted from its assignment as a second copy. So when its owner crashed, a second owner that lacked it started the download at once.

### The first step

Serving the first windows by range requests was not built. A step has 16,384 of them, 256 on each machine, and one takes about 3.5 ms of the GIL: 0.9 s a step, beside downloads that already use three quarters of the cores.
That could show a first step after 15 s, but the 215 GB would arrive later, and so would the last step. The downloads take 15 to 25 s at the measured rates, after 10 s of election, bitmaps and metadata.

### The third run

At commit 29eb7a32, with changes 8 to 13, on other machines (Zen 3); one run, and one machine's trace.

| | Second run | Third run |
|---|---|---|
| Until the first step, with a crash in both | 53 s | 33 s. The links also gave 170 MB/s instead of 100 to 180 |
| A late step; the synthetic source on the same machines | 1.05 s; 0.73 s | 1.1 to 1.2 s, with crashes; 0.9 s |
| A part of a window | 148 ms | About 400 ms |
| `read` after a crash | 0.8 s | 0.4 to 0.65 s |

So pages, spare saves and the crashes' aftermath together still add 0.2 to 0.3 s, and **no gain of change 11 is established**. A part now reaches into the next step's sums.
After each announced move, a window was cut to one step, and the next ones grew again from there: 9,500 and 14,000 pages in one part each, of 0.5 to 0.8 s, just before they were needed. Change 14 ends that, and has not run on real machines.

Not tried:

| Lever | Expected gain |
|---|---|
| Range requests without boto3's client | A lost machine's pages double the page path's processor time, from 21 to 42 ms, with four requests and up to two probes a step |
| One hash path for a run of consecutive pages | Up to an eighth of the bytes |
| Downloading the index beside the bitmap | About 3 s, once |

## The resulting rules for shards and pages

1. The records are cut into at most 2,048 **shards** of at least 256 KiB. Each computing machine downloads
   its share of them once, to `shards/` in its data directory. When a machine joins or leaves, only its own
   shards move. Until a joiner has a shard, the previous machine keeps and serves it. A second machine copies each shard from
   the first, while its cache stays within `--cache-size`, or by default a quarter of its free disk space.
2. A step's samples are random pages of all shards, but they are known in advance. So each worker asks the
   other machines for the pages of its next steps, up to 32 MiB at a time, while it trains on the previous ones.
3. Every page is checked against the dataset hash when it is received and when it is used. One that has changed in between is a
   failed integrity check, after which all pages are fetched again.

For example, 64 machines keep about 2.7 GB each of a 170 GB dataset, and up to as much again in second copies, and the store is read once per run. Until a shard is in some cache, workers read its pages
straight from the store. They wait for the download if so many requests would cost more, as with a small dataset or small blocks. At a cold start they also wait
while all workers together would send over 2,048 requests at once, unless no shard has arrived for 15 s. [A later loss of machines](bugs/fourth-absent-machine-waits-as-cold-start.md) is no cold start.

Shards are downloaded at full speed only while over 5% of them are in no cache. Any other copy waits for a second for each MB of a shard, since a lost machine often returns, and then moves at most
5 MiB a second, between the steps' own transfers. Over 256 MiB of second copies wait for a second for each MB of all of them, 45 minutes in that example. Until they are complete, an outage of the store together with a lost machine pauses the job.

Slices move with the machines' speeds. So a worker also fetches a margin on both sides of its slice: a quarter of the slice, or 1/128 of the batch if that is more.
If that exceeds 4,096 records, it fetches no margin, and each step adds the pages that it lacks. Such a worker sends its requests in parts, each after a step's weights have arrived, while the network is idle.
On large machines, `--threads` needs fewer requests and pages than `--workers`.

With 8 machines and slices of 65,536 records of 78 bytes, each machine received 4.0 MB a step, for 26 to 27 ms of processor time (`python -m benchmarks.page_path`: one busy host,
no arithmetic, three runs). Large `data.block_size` values need fewer requests.
