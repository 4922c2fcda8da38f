# Measurements of earlier releases and of replaced code

These tables were in the manual. They left it because they were measured on a released commit, or before `prepare`, the dataset format and the machine lifecycle were replaced,
and were not repeated. Unless stated, all training here had `--recompute-fraction 0`. [Performance](../docs/reference/performance.md) defines the workloads and the hosts; bold figures miss their target.
The peer is PyTorch 2.13 DDP with bfloat16 autocast, fused AdamW and sparse embeddings; it saves nothing.

## One host, 16 cores

The dense workload on commit 38c67b3, one process of 16 threads on each side; the product's second holder shares those cores. Samples/s as
median (range) of three runs of at least 8 s. "Active" is the share of active units in the product's worst layer.

| Batch | Product | Peer | Ratio | Target | Active | Loss |
|---|---|---|---|---|---|---|
| 65,536 | 132,000 (122,000-135,000) | 21,300 (18,400-21,400) | 6.2x | 5x | 92% | 0.115 |
| 4,096 | 59,300 (55,200-64,900) | 18,000 (15,900-21,000) | 3.3x | 3x | 94% | 0.117 |
| 100 | 4,180 (3,990-4,620) | 6,780 (6,600-7,370) | **0.62x** | 1x | 94% | 0.120 |

- The margin at batch 4,096 is smaller than the host's drift. At batch 100, each step still hashes 21.5M values and updates them twice.
- The product uses [backward sampling](../docs/reference/numerics.md), and this peer does not. Sampling alone gives 2.05x the samples per second at
  batch 65,536 (one run). At batch 4,096 on a busy host, a step took 908 ms of processor time, and 1,410 to 2,104 ms without sampling;
  the peer took 2,241 ms, and 1,398 to 1,787 ms with the same sampling.
- Sampling changes the log loss by -0.01% to +0.06% (three seeds; default rates 0.1% to 50%; batch 100 to 2,097,152; target 0.1%).
  A run of only 60 steps at the largest batch lost **0.23%**.
- The [row checks](../docs/internals/integrity.md) take 0.5% of the dense step at batch 4,096, 2 to 3% of the arithmetic of a weekly slice of 2,048 samples, and 3% of a tiny model's step at batch 100.
  With the other checks, that step spends **5 to 7%** (target 5%), measured by switching them off in alternate steps. The dense step at batch 100 spends about **5%** that way, and 3% more on checksums inside its kernels.
  Those are shares of processor time on a busy host.
- The dense forward GEMM runs at 650 of a nominal 665 GOP/s per core. [Skipping zeros](../docs/reference/numerics.md#back-ends) cuts the processor time of a dense sample by about 6%, and that of a weekly
  sample by 9% or more as the model trains.
- Ten times the peer is not attainable: the [roofline](one-host-speed.md#how-far-10-times-the-peer-is) of the GEMMs, updates and hash alone is 9.3x at batch 65,536 (10.1x with zeros skipped, before the 15% of the step that is other work), 6.7x at 4,096 and 3.0x at 100.
- Few workers with many threads are the fastest layout.

### Against earlier commits

Commit fbf2819 on an idle Zen 3 host (AVX2 kernel), one worker of 16 threads, in three alternating rounds of `benchmarks.fixed_steps`. Each figure is a round's
median step divided by that of the other commit. The chain hashes are equal, and the target is to be no slower. Equal runs differed by up to 20%, and by more in the third round.

| Workload, batch | Steps | Step, ms | Against 38c67b3 | Against a build without most integrity checks (target 1.05) |
|---|---|---|---|---|
| dense, 100 | 250 | 39, 34, 54 | 0.87, 0.83, 0.87 | **1.14, 1.08**, 0.84 |
| dense, 4,096 | 45 | 245, 209, 235 | 0.98, 0.95, **1.19** | **1.17**, 0.78, 0.98 |
| dense, 65,536 | 20 | 2,020, 1,967, 1,953 | 1.02, 1.03, 0.99 | |
| weekly, 65,536 | 20 | 1,034, 1,048, 972 | 0.99, 0.98, 1.03 | 1.03, **1.14**, 1.00 |

| Numerics version 1, batch 4,096 | Steps | Step, ms | Against 2dec89c | Against the baseline, 9e86251 |
|---|---|---|---|---|
| dense | 20 | 374, 374, 318 | 1.02, 1.03, 0.98 | 0.67, 0.66, 0.41 |
| 5M | 60 | 78, 81, 81 | **1.09, 1.09, 1.18** | 0.75, 0.73, 0.80 |

Those two commits lack most of the [integrity checks](../docs/internals/integrity.md).

## Two billion rows, from the store to a signed replay

One run of [these steps](../benchmarks/README.md#two-billion-rows-from-the-store-to-a-signed-replay) on commit 71e8c0d took 31 minutes. One machine of 8 cores ran `prepare`, SeaweedFS and the
coordinator, and 16 machines of 3 cores the workers. It is **smaller than the weekly job**: the disk allowed 6 features instead of 51, and the model has 0.95M parameters
instead of 300M. `prepare` excluded 154M scattered records by value, and the job another 77M from step 500.

| Stage | Time | Of which | Peak memory | Disk |
|---|---|---|---|---|
| `prepare` 2 billion rows, generated twice | 9 min 19 s | Upload 59 s | 1.2 GiB | 24.1 GB in `TMPDIR`, a RAM disk; 21.8 GB in the store |
| Train 2,500 steps of 1,048,576, on 16 workers of 3 threads | 10 min 3 s | Reading the key column 93 s; downloads 64 s; steps 446 s, or 5.9M samples/s | Worker 1.4 GiB; coordinator 0.9 GiB | 1.6 to 1.9 GB a machine |
| `export --signing-key`, `verify`, OpenSSL | 22 s, 15 s, 2 s | | 0.5 GiB | 530 MB, of which 500 MB are bitmaps |
| Replay on 48 workers of one thread, with empty caches | 10 min 14 s | Start and downloads 93 s; steps 520 s | Not measured | |

Every step's hashes and all three checkpoints matched. During training, three machines were killed, of which one returned with an empty disk, three lost power, and the store was down for 25 s.
A loss stopped training for 1.8 to 4.0 s, or 15 s during the outage, and a return for 0.8 to 7.7 s. The median step took **141 ms**, where `plan` predicts 79 ms.

## Many machines

The weekly model, alternating with commit 38c67b3 on one cluster. The product runs one worker with all cores of a machine, and 38c67b3 one worker for each core.
A rate is the batch divided by the mean step of a run of 24 to 130 steps, without its first third or its first 20 steps, whichever is fewer. On 64 machines, the chain hashes of each pair were compared, and are equal.

| Machines x cores | Batch | Samples/s, median (range) | 38c67b3 | Ratio of each pair | Target | Step | `plan` | Roofline |
|---|---|---|---|---|---|---|---|---|
| 64 x 8 | 1,048,576 | 2.75M (2.61-2.84) | 1.95M (1.79-1.95) | **1.41, 1.46, 1.46** | 2x | 382 ms | 401 ms | 207 ms |
| 64 x 8 | 2,097,152 | 3.75M (3.63-3.93) | 3.60M (3.35-3.67) | **1.09, 1.02, 1.08** | 1.7x | 559 ms | 510 ms | 231 ms |
| 64 x 8 | 65,536 | 406,000 (385,000-502,000) | 455,000 (444,000-504,000) | **0.76, 0.91, 1.10** | 1.4x | 161 ms | 138 ms | 52 ms |
| 128 x 1 | 262,144 | 443,000 (437,000-449,000) | 433,000 (400,000-497,000) | **0.88, 1.02, 1.12** | 1.5x | 591 ms | 408 ms | 104 ms |

## 999 machines under faults

The 5M model with `--min-workers` and otherwise default settings, in one run of commit 38c67b3, at 25,800 samples/s. Its 900 ledger entries equal those of one worker, and the
[checker](../docs/internals/fault-testing.md) found no violation in 16,721 reads. The disks were not audited.

| Measure | Result | Target |
|---|---|---|
| First trained step published, from the coordinator's start | 22 s | 60 s after the last worker connects |
| Coordinator | 0.11 core when steady, 569 MB | 0.5 core, 1 GB |
| Status request, 99th percentile | 0.19 s; at worst 1.2 s | 1 s |

| Fault | Until a new step is published |
|---|---|
| Coordinator killed and restarted | 10 s; training goes on meanwhile |
| Power loss on all machines | 28 s after their restart |
| 100 machines cut off for 30 s | 76 s |

The loss of a zone, or of every copy of a chunk, is in [Correlated failures](../docs/guides/correlated-failures.md#measured).
Without faults, zones, spare copies and backups together cost 1.9%, 0.5% and **5.6%** of the goodput (target 3%), in three pairs of `benchmarks.redundancy_cost`. Each run has 300 steps of the weekly job on
nine machines of three threads on one host, with their directories in memory. It lasts about 65 s and completes three backups, where the default interval is five minutes.

## Gray failures

The weekly job on commit 38c67b3, one run each. A silent machine is noticed after 5 s, or 10 s among 1,000.

| Fault on one of 16 machines | Blamed after (target 20 s) | Step before, after | Longest gap between publications (target 45 s) |
|---|---|---|---|
| Runs 10% of the time | 9 s | 381, 475 ms | 29 s |
| Link at 40 Mbit/s | 15 s | 393, 453 ms | 30 s |
| Training thread blocked | 16 s | 467, 465 ms | 36 s |
| One link cut | rerouted after 6 s | 369, 362 ms | 30 s |
| 3% packet loss | nobody | 385, 381 ms | 31 s |

After the eviction for the link, goodput was 96% of that with the machine killed (target 90%); the other faults have no
such reference.

## `prepare` and scoring

`prepare` on 50 columns, median seconds of three runs on an idle host, start-up included.

| Input | 38c67b3 | 2dec89c |
|---|---|---|
| Parquet, 4M rows | 3.61 | 3.56 |
| CSV, 2M rows | 3.16 | 3.07 |
| CSV in many small files, 1M rows | **4.86** | 3.71 |

Parsed rows are cached in temporary files of up to a quarter of the RAM, about 140M rows on 128 GB.
A larger input is parsed twice, as with `benchmarks.prepare --no-row-cache`. These are 50 columns on 16 of a host's 32 cores, while other work used up to 8,
as median (range) of three runs, start-up included:

| Input | Row cache | Rows/s (target 1.5M) | Processor time a row | Peak memory |
|---|---|---|---|---|
| Parquet, 30M rows | On | 2.22M (1.90-2.39) | 3.8 µs | 1.6 GiB for 6M rows |
| | Off | 1.61M (1.55-1.64) | 6.0 µs | 2.1 GiB for 20M rows; 1.8 GiB for 6M |
| CSV, 12M rows | On | **0.81M** (0.78-0.86) | 5.5 µs | 1.5 GiB |
| | Off | **0.64M** (0.60-0.66) | 8.1 µs | 1.6 GiB |

The Parquet rates were measured with one decoded chunk ahead for each worker, and its peaks with today's quarter of that, in one or two runs on a busy host.
The [cell hashes](../docs/reference/data-formats.md#cell-hashes) take about 1.3 µs for a row of 54 columns.
The threads that parse CSV wait for the GIL, so only five cores are busy. At other times the same input ran at 0.3 to 0.4M rows/s. Convert a large input to Parquet.

The 5M model at batch 65,536 trains as fast on prepared data as on the synthetic source (target: within 5%). In three rounds of `benchmarks.data_source_cost`, with 100 steps on four machines of that host,
the median step took 0.90 to 1.03 times as long with a local dataset, and 0.93 to 0.97 times with an `s3://` one. These runs last 12 s and include filling the cold caches, so the goodput from the store was 0.90 to 0.95.
[Object store](../docs/guides/object-store.md) has the other costs of shard caches.

`api.load_model(...).predict` takes a median of **1.0 to 1.4 ms** for one row of an Arrow table with the weekly model (target 2 ms), 0.8 to 1.6 ms for a dict of lists, and
1.6 to 2.1 ms for a data frame: three runs of `python -m benchmarks.model_use latency` on a busy host. The 99th percentile was up to 4.1 ms. A row with numbers as text, a date that is not
ISO 8601 or a decimal type goes through the table reader, which takes 2 to 3.5 ms, or 8 ms for a data frame.
`predict --reasons` takes 174 µs of processor time for such a row on a 64 x 32 network.

## Other processors

On one core and the dense workload, the AVX2 and portable kernels of release 0.1.0 gave 705 and 582 samples/s, against 470 to 524 for float32 PyTorch with AVX2.

## Start-up

Compiling the kernels takes **90 s** on one core (target 60 s). With a [copied cache](../docs/guides/operations.md), a machine starts in 4 s.

## Correlated failures

These runs had `--recompute-fraction 0`, and predate the current machine lifecycle.

The [weekly job](../docs/internals/architecture.md#terms) at batch 65,536 ran on 64 one-core virtual machines in three zones, with `--min-workers 40` and otherwise default options. A zone of 22
machines was destroyed. No step was recomputed, training resumed from memory after 8.2 s, and a new step was published after 13.5 s. Moving the chunks then stopped
training for another 9 s. That is one run, at commit 171b46d; its ledger of 400 steps equals that of a clean one-worker run.

The rest is one run each on one busy host, with one worker for each machine, a state of 56 MB unless stated, an archive every 100 steps and otherwise default options.
Readers were checked throughout, and each ledger equals that of a clean one-worker run.

| Fault | Machines | Result |
|---|---|---|
| One of three zones destroyed | 64 | Nothing recomputed; a new step published after 1.6 s |
| All holders of a chunk destroyed | 64 | 9 s of training recomputed; a new step after 24 s; every archive exported |
| The same | 30 | 5 s recomputed; a new step after 26 s; every archive exported |
| Every machine replaced, a third at a time | 64 | Each third exited after 3.2 to 3.5 s; nothing recomputed |
| The same, with the 112 MB for each machine that the weekly job has on 64 | 12 | 4.7 to 5.7 s; nothing recomputed |

Receiving and serving 38 MB of spare copies over TLS, as each of 64 machines does for the weekly job, takes 0.30 to 0.34 s of processor time:
0.7% of one core. That is the difference from `--spare-copies 0` on a finished job, in three alternating runs.

## Backups

With 64 machines on one busy host, a state of 389 MB and a local SeaweedFS, an upload took 2.3 to 9.3 s. After all were killed, 48 new machines published a new
step 17 and 27 s after their start, not counting the coordinator's read of the shards (`python -m benchmarks.backup_resume 50m`, two runs).
With the weekly model's 2.4 GB on nine machines of one busy host, an upload took 4 to 8 s, and six new machines published the resumed step after 43 s (one run).

## The promises on 64 machines

These runs predate the current machine lifecycle, choice of the head and dataset format.
At commit 171b46d, one job of each numerics version ran on 64 real machines in three zones, with its dataset and backup in an object store. The faults were packet loss, clock
skew, a slow disk, a capped link, a throttled and a paused machine, partitions, outages of the store, a killed coordinator, power losses, lost voters with empty and old
disks, 335 bit flips, a handover, and a total loss that was resumed from the backup. Then the weekly job [lost a zone](#correlated-failures).
No read of 79,823 broke a promise. Six of the seven disk audits passed; the other ignored a disk that the test had restored without syncing it.
[fault-testing](fault-testing.md#bit-flips-and-an-object-store-on-64-real-machines) has the durations and the bugs found.
A shorter repetition at commit e1cb33f, also on 64 machines, found no violation in 38,017 reads and four audits.

## The serial recomputation on one host

`benchmarks.fixed_steps` on 16 cores of an idle host without AVX-512 VNNI, at commit 3496a9b. Each figure is the median (range) of three runs.

| Workload, batch | Workers | Steps | Samples/s | Without recomputation | Median step, ratio of each pair |
|---|---|---|---|---|---|
| dense, 100 | 1 | 150 | 1,190 (1,110-1,200) | 2,330 (2,060-2,370) | 1.89, 2.13, 1.95 |
| dense, 4,096 | 1 | 30 | 9,380 (7,660-9,760) | 15,000 (13,300-16,700) | 1.84, 1.56, 1.76 |
| dense, 65,536 | 1 | 12 | 16,200 (15,200-16,300) | 29,100 (24,900-31,500) | 1.49, 2.01, 1.90 |
| 5M, 4,096 | 1 | 100 | 49,700 (47,900-50,300) | 79,300 (75,900-83,000) | 1.64, 1.60, 1.80 |
| dense, 4,096 | 4 | 30 | 8,740 (8,600-10,000) | 14,400 (11,800-14,700) | 1.52, 1.45, 1.57 |
| 5M, 4,096 | 4 | 100 | 38,500 (38,200-39,200) | 62,800 (61,100-63,100) | 1.56, 1.65, 1.65 |

The last two columns are from alternating runs of a build whose default was `--recompute-fraction 0`. The chain hashes are equal. With recomputation, all six cases together take 1.6 times the processor time.

## `prepare` before its present kernels

This table has the whole command on the inputs of `benchmarks.prepare`, with 16 workers, three runs each. It predates [the present kernels](prepare-speed.md). The host had 32 cores and a load of 25 to 70, so an idle one is faster.

| Input | Rows | Seconds | Median peak memory, MiB |
|---|---|---|---|
| CSV | 20,000 | 2.40, 2.89, 2.62 | 328 |
| CSV | 1M | 4.32, 4.52, 4.61 | 1,067 |
| 50 CSV files | 0.5M | 8.06, 7.31, 6.49 | 811 |
| Parquet | 20,000 | 2.22, 3.03, 2.74 | 490 |
| Parquet | 3M | 8.66, 6.14, 6.08 | 1,536 |
| Parquet, that file four times | 12M | 11.52, 10.01, 10.04 | 2,048 |
| Parquet, 500 columns | 0.1M | 6.13, 7.18, 7.08 | 2,406 |

## Without recomputation

These runs had `--recompute-fraction 0`, and predate the current machine lifecycle.

### The whole weekly job

2,500 steps of 1,048,576 in [numerics version 2](../docs/reference/model-quality.md#the-weekly-job), on 64 machines of 8 cores, each with `worker --threads 8`. Every minute one machine
was killed, and restarted 15 s later. One run, from the synthetic source, with `--min-workers 60`.

| Measure | Result | Target |
|---|---|---|
| From the coordinator's start to the last save | **17 min 46 s**, or 2.46M samples/s | 15 minutes; the goal is 10 |
| [Held-out log loss](../docs/reference/model-quality.md#the-weekly-job) against 40,000 steps of 65,536 | **+0.062%** | +0.05% |
| Step | Mean 395 ms, median 377 ms, 99th percentile 679 ms | |
| Time in steps, after the first 12.5 s, with 17 crashes | **94%** | 95% on 512 machines |

A crash stops training for 1.5 to 2.2 s. A few seconds later, moving the prefetched chunks stops it for another 1.1 to 1.8 s. A restarted machine joins at the next crash,
so 63 machines trained. On 128 one-core machines at batch 262,144, the two stops take 2.7 to 4.0 s and 1.8 to 2.1 s, which leaves **91%** of a minute.

### Many machines

The weekly model from the synthetic source, with one worker on each machine, three runs each. A rate is the batch divided by the mean step of a run of 24 to 130 steps, without its first third or its first 20 steps, whichever is fewer.

| Machines x cores | Batch | Samples/s, median (range) | Step | `plan` | Roofline |
|---|---|---|---|---|---|
| 64 x 8 | 1,048,576 | 2.75M (2.61-2.84) | 382 ms | 401 ms | 207 ms |
| 64 x 8 | 2,097,152 | 3.75M (3.63-3.93) | 559 ms | 510 ms | 231 ms |
| 64 x 8 | 65,536 | 406,000 (385,000-502,000) | 161 ms | 138 ms | 52 ms |
| 128 x 1 | 262,144 | 443,000 (437,000-449,000) | 591 ms | 408 ms | 104 ms |

- `plan` had `--bandwidth 135 --latency 1`, as [measured](../benchmarks/README.md#several-machines) with bare sockets. The roofline is its figure too.
- The last row has the slices of 512 one-core machines at batch 1,048,576. That size was not run.
- Batch 2,097,152 does [not reach equal quality](../docs/reference/job-file.md#large-batches): a smaller model lost 0.07%.
- At batch 1,048,576 a machine sends 24 MB a step. The arithmetic takes 135 ms and runs during the collective, which takes 355 ms: it waits for the
  slowest machine, whose sums need 250 to 290 ms where the median needs 180 ms.
- At batch 65,536, each of about 15 dependent hops waits for the slowest virtual machine, and the goal of 1,000,000 samples/s is missed. The 99th percentile is **1.9 to 2.8 times**
  the median step (target 1.5). There, 64 machines are hardly faster than 16, which train 300,000 to 450,000 samples/s.
- At batch 262,144, 4 to 9 machines of 8 cores trained 310,000, 484,000, 505,000, 519,000, 568,000 and 593,000 samples/s (one run each). For other counts, the cost model
  has one more machine at most 6% slower (target 10%). Tests compare its bytes with the counted bytes of every machine.

### Audit

[Parallel replay](../docs/guides/parallel-replay.md) on 16 machines of 8 cores, with the bundle on a seventeenth. The job is the weekly one at batch 65,536, with tables of at most 500,000 rows and
intervals of 150 steps. One worker was killed and restarted in each replay. A rate counts the whole `coordinator` command; one run each.

| Run | Time | Samples/s | Ratio | Target |
|---|---|---|---|---|
| Training on one ring of the same machines | | 355,000 | | |
| Ten intervals | 123 s | 797,000 | 2.2x | 2x |
| Sixteen intervals | 132 s | 1,189,000 | 3.4x | 3x |

### Many workers on one host

- On 32 idle cores, 20 steps of a tiny job on 512 one-worker machines took 0.9, 1.1 and 1.4 times as long as on the same workers in 3 machines
  (three pairs; target 1.5). On 1,000 they took 1.0 and 1.1 times as long (two pairs).
- In simulation up to 10,000 machines, a save costs the leader 4 messages and 326 bytes per machine.
