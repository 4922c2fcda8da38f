# The whole week, and its audit

## Rehearsal on one host

`benchmarks.whole_week` ran on five loopback addresses, with a real store and Dask cluster. With 4 million rows, a crash every 30 s and the weekly layers, the week ended in a signed bundle,
and the audit, from a newly generated copy of the table, in the verdict `complete`. At a fiftieth of the size (40 million rows), `prepare`, `init`, three steps and the export worked. The full 25 steps
did not: on a host with twice as many runnable threads as cores, a start and one step took longer than the time between two crashes.

The rehearsal found two errors of the script. `init` writes rates for its own, smaller model, so the script now sets all of the weekly job's. And `--min-workers` must be below the number of machines, or each crash pauses the job.

## Questions, written before the machines were started

No host here has the disk for 2 billion rows (183 GB, and 215 GB of dataset), or can give 64 machines eight threads each. The targets name 64 x 8 and 16 x 8 cores.

1. How long is each stage of the week with default options, while a machine crashes every 30 s? Which wait is the largest?
2. What does a step wait for when its records come from the store, and does `--check-mode auto` choose pairs?
3. What does each crash, the pause and the coordinator's restart cost with 300 million parameters?
4. Do 16 other machines reach the verdict `complete`, and how long do `verify`, `rebuild` and the replay take?

The 64 machines are released before the audit starts. Its store is on one-core machines, because the disks of 16 cannot hold the table, the dataset and their caches.

## The first run: slow steps from the store

At commit 6846d35c, on 64 x 8 cores with AVX-512 VNNI and one more machine for the coordinator, the scheduler and the store's master. Five workers were stable. Every 30 s, one machine lost its
training and Dask processes for 5 s. The run was stopped at step 61, because it would have taken over 25 minutes more without faults.

| Stage | Result |
|---|---|
| `prepare` | 204 s: scan 53, count 15, fit 15, encode 78, store 16, the rest 27. The tasks of the scan fill 512 cores for 36 s, those of encoding for 48 s |
| `init` | 7.8 s |
| Until the first step | 115 s. Shard downloads and their second copies, 4.5 GB a machine, filled the links. Four starts were each ended by the next crash, or by a silent link |
| A step without faults | 1.1 to 1.5 s, against 0.43 s with the synthetic source, on other and faster machines |
| A crash; a join | 6 to 10 s; 4 to 5 s. Of that, 1.5 to 6.5 s were the first read of records. The following steps took 2.5 s on average |

The compute threads were 5% busy. Fetching the pages of four steps took 0.8 to 1.0 s: they came from about 2,000 shard files, and each was opened and read from Python. The slowest machine's wait stalled all.

The wrong guess was that the page path had headroom. It had been measured on one host with a dataset of 1.1 GB and no arithmetic, and every step on real machines had used the synthetic source. The rehearsal could not show it either:
with four machines and shared cores, arithmetic hid the reads.

### Larger blocks for a larger batch

`--target-workers` had kept blocks of 16 records, which are 131,072 random reads a step. Larger blocks can cost quality if the table is sorted, so that was measured first: 10 million synthetic loans in three orders,
the job of `init` (671 steps of 25,344), 3 million held-out loans, one run each.

| Sorted by | Log loss, blocks of 16 | 64 | 256 |
|---|---|---|---|
| Month, with drift | 0.126669 | -0.013% | -0.006% |
| Branch, a category with an effect | 0.126648 | +0.044% | +0.047% |
| The label | 0.126732 | -0.023% | +0.144% |

Those batches have only 99 blocks of 256. The rule now keeps 8,192 blocks in a batch, twice as many as the reference job has, which gives the weekly job blocks of 256. Its effect on a sorted table of full size was not measured.

## Questions for the second run, written before it

The page path, the repair delay, the block size and the tails of `prepare` have changed. One host could only count their processor time and requests. Do the steps now wait for pages, and
what do questions 1, 3 and 4 give? The run ends early if its steps take over 0.9 s with the faults, and the audit's machines start only after that is known.

## The second run: overloaded machines

At commit 89401aa0, with the same layout and faults. It was stopped at step 110.

| Stage | First run | Second run |
|---|---|---|
| `prepare` | 204 s | 170 s: scan 50, count 9, fit 10, encode 68, store 8, the rest 25 |
| Until the first step | 115 s | 53 s |
| The first read of records after a change | 1.5 to 6.5 s | 0.2 to 2.1 s |
| A stop for a crash; for a join | 6 to 10 s; 4 to 5 s | 4.9 to 7.3 s; 3.0 to 7.8 s |
| A step without faults | 1.1 to 1.5 s | Median 1.07 s, from 0.74 to 2.56 |
| The same job on the synthetic source, on the same machines | Not run | Median 0.73 s, from 0.54 to 1.42 |

So the page path was only a part. The control that the first run lacked shows that these machines are slow without any store, and `/proc/stat` shows why: their hosts took up to 61% of a machine's processor time,
over a third on eight machines, and a median of 7%. Every step waits for the slowest machine, and none was excluded. Writing the table had hinted at it: 54 s on the machines that gave steps of 0.43 s, then 71 s and 80 s.
The first run's conclusion, that the store was the largest wait, was therefore not established: its stolen time was not recorded, and the page path's gain alone is unknown.
A profiler took two cores of every fourth machine for 15 s after the crashes had ended; the median above is that of later steps.

[Slow machines](slow-machines.md) has the analysis of the traces, and the changes to try next.

Neither run reached the pause, the coordinator's restart, the export or the audit, which have run together only on one host, at a small size. A later run should record stolen time from its start, and time 40 synthetic steps before it writes the table.

## Questions for the third run, written before it

Slow machines are now evicted, slices stay in place, a restarted machine enters with the next crash, and spare copies are paced. One host has no stolen time, and cannot rank schedules whose cost is waiting between machines.

1. Which of six schedules of the step's task threads is fastest? They alternate every four steps of one synthetic run, which is also the control that the first run lacked.
2. What do three alternating pairs against d4ffc713 give at batches 1,048,576 and 65,536? They run while the winning schedule is made the default.
3. Questions 1, 3 and 4 of the first run: this time the week runs to its end, whatever its speed, and is audited.
4. How long does `predict` take for the 2 billion rows?

The targets name these sizes. The 64 machines are released once the bundle is copied to the auditors' store.

## The third run: the whole week

At commit 29eb7a32, with the same layout and faults, and `--min-workers 54`. The table had files of 524,288 rows, half of the earlier size. All 65 machines were **Zen 3, with AVX2 alone**, and little steal (median contention 0.01).
They were kept: other machines might have been faster, but a second start could have failed, and no run had reached the end yet. The auditors' machines were started during the last 14 minutes, and wrote their own table.

| Stage | Seconds | Roofline | Memory and disk |
|---|---|---|---|
| `prepare` | 167: scan 42, count 11, fit 8, encode 55, store 12, the rest 39 | 64 s of network | Client 2.2 GiB. A machine: at most 8.2 GiB, and 5.9 GiB of the store |
| `init` | 4 | | 0.2 GiB |
| The coordinator's start; then the first step | 21; 33 | 20 s to download 3.4 GB a machine | |
| 1,240 steps | 1,935 | About 750 s: the traced machine's passes took 0.6 s a step | Coordinator 1.4 GiB. A machine: at most 6.6 GiB, and 3.1 GiB more disk in the median |
| The signed export of 6.9 GB | 98 | 41 s, the time of its download by one machine | |
| **Sum** | **2,258, or 37.6 minutes** | | |

**The run was not unattended.** The export [failed three times](bugs/streamed-bitmap-fails-export.md), and the sum leaves out the 325 s until the same command ran with the fix. With them, the week took 43 minutes.
The crashes had been stopped by then. Instead, the provider lost a stable machine at the start of that export, which went on without it.

The model has 300,054,564 parameters. Its held-out AUC is 0.84276 and its log loss 0.10542; [LightGBM](wide-loans-baseline.md) has 0.84039 and 0.10600 on a tenth of the rows, and the true probabilities 0.84819 and 0.10419.

### Where the training's time went

The median step took 1.27 s, the mean 1.39, and the 10th, 90th and 99th percentiles 0.98, 1.93 and 2.88. The cores were 56% busy. The synthetic job had taken 0.88 s on these machines, with [the same schedule](hop-latency.md), no pages and no faults.

| Event | Count | Stop, with its first step: least, median, most | Sum |
|---|---|---|---|
| A crash, and the return of the machine that crashed before | 64 | 3.2, 4.4, 10.4 s | 297 s |
| A join by itself | 4 | 2.6, 4.0, 4.6 s | 15 s |
| Evictions of four slow machines | 3 | 3.1, 3.3, 6.5 s | 13 s |
| A pause of 15 s | 1 | 10.0 s, after 0.6 s of silence. [Fixed since](bugs/fourth-absent-machine-waits-as-cold-start.md), in part | 10 s |
| The coordinator is killed | 1 | 23 s until training resumed, of which 17 s until the new process's first event | 23 s |

That is 18% of the time, where the second run had 29%. The steps add up to 1,724 s, so the stops cost 11% beyond their first steps. A crash's median phases were `check` 1.6 s, `read` 0.6 s and the first step 1.6 s.

So the miss has three causes, in this order:

1. **The processors.** Without VNNI, the passes alone exceed the ten minutes. On Zen 5 machines they had taken 0.12 s, and whole steps 0.43 s.
2. **Pages, slow machines and the steps after a change** add 0.5 s to the mean step. This run cannot separate them. A generation had about 19 steps, and paced spare copies ran for up to 18 s of it.
3. **The stops.**

Wrong guesses: that the export, rehearsed many times, was the safe part; and that an idle Zen 5 step predicts a week, although two later sets of machines took 1.7 and over 2 times as long.

Not tried: a restart of the coordinator that does not read 0.9 GB of preprocessing files first (that cause is inferred); an export by the holders instead of through one machine; a week on VNNI machines with this code.
`predict` of the 2 billion rows did not run, because the lost machine had held a part of the unreplicated store.

### The pairs against d4ffc713

Afterwards, on 63 of these machines and the coordinator's, which also trained. Version 2, default options, the synthetic source, and runs of 36 and 24 steps without the first third. Each job had one chain hash.

| Mean, median, longest step, ms | Pair 1 | Pair 2 | Pair 3 |
|---|---|---|---|
| Batch 65,536 | 276, 269, 363 | 228, 231, 341 | 288, 279, 483 |
| d4ffc713 | 635, 631, 867 | 588, 580, 697 | 673, 664, 793 |
| Gain of the mean | 2.30 | 2.58 | 2.34 |
| Batch 1,048,576 | 1,958, 1,911, 2,423 | 1,783, 1,724, 2,724 | 1,739, 1,746, 2,288 |
| d4ffc713 | 2,659, 2,553, 3,249 | 2,992, 2,670, 4,480 | 3,414, 3,338, 4,236 |
| Gain of the mean | 1.36 | 1.68 | 1.96 |

The new step removes waiting, not arithmetic. So the large batch gains less on these cores than the 2.36 of the single pair on Zen 5.

## The audit: right as far as it ran

At commit 1616eb01, on 16 other Zen 3 machines of 8 cores and one for the coordinator. Their store, on 24 one-core machines with 4 GiB each, held a newly generated copy of the table. **It did not reach the verdict `complete`.**

| Stage | Result |
|---|---|
| `verify`, with the public key, beside `rebuild` | Passed in 46, 27 and 34 s, with 0.9 GiB |
| `rebuild` | The bundle's dataset hash, after three commands of 383, 738 and 168 s. The third reused the earlier scans and two thirds of the parts |
| The replay's start | 29 s until the coordinator listened. The first step took 156 s, for 13 GB of shards a machine |
| The replay | Stopped after step 98, whose chain hash is the bundle's. Steps 2 to 7 took 4.2 to 8.7 s, and steps 72 to 98 took 1.6 to 2.2 s, with cores 71 to 97% busy |

At 1.8 s a step, the replay alone would take 40 minutes, and the machines were available for 27 more. So the 35 minutes are missed on these cores, by the arithmetic, even with a healthy store.

Two errors of the set-up used up the time:

- **The store was too small in memory.** The kernel killed one of its servers during the first `rebuild`, and during the second several had to be restarted. Both commands ended with exit code 1 and the name of the unreadable file.
  With `GOMEMLIMIT` and `-concurrentUploadLimitMB=256`, the third passed. So these times say little about `rebuild`, apart from its resumption. The rehearsals' stores had a large host's memory.
- **The workers had exited.** They were started before `rebuild`, with `--exit-when-done`, which waits 15 minutes for a coordinator. That went unnoticed for five minutes.

Untried: the split needed about 50 steps to settle among 16 machines; and a replay makes spare copies, which an audit could do without.

## The same workflow on one host, with 0.3.0

One run of `benchmarks.whole_week` with default cluster options, on a host that ran other tests, so its times say nothing.

| Stage | Result |
|---|---|
| Input | A Delta table of 3 million generated loans at `s3://`, prepared on four Dask workers with 1.2 million excluded keys |
| Training | 600 steps of 16,384 on five machines, with 14 worker processes killed, one every 8 s. All five machines exited with 0 |
| Bundle | Signed, at `s3://`. Its largest preprocessing file has 19.2 MB, which is above the streaming threshold |
| Audit | `verify` and `rebuild` passed without a warning. The replay on two other machines gave the same chain hash and the verdict `complete` |
