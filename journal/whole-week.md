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
