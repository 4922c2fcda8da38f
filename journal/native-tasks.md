# Parallel loops inside kernels

## Problem

One worker of 16 threads missed the 2x target at batch 4,096: 1.5x on the dense workload and 1.0x on the embedding
workload, whose cores were idle 65% of the time (one-host-step.md). Every kernel call came from a Python thread, so a
step had hundreds of GIL hand-overs. Each thread also had one block of rows, so the slowest core set the time.

The interpreter is slower here than a profile on warm caches suggests. A call that takes 10 us in a loop takes about
ten times that between GEMMs, and merely queueing a received frame takes 0.1 to 0.2 ms. So the number of Python
operations per step is what counts, and on how many cores they run.

## Options

| Option | Verdict |
|---|---|
| Numba's `prange` | Not built. Its thread pools start when a kernel is loaded, and workers are forked after that. A loop also cannot be shared by several callers, or nest. |
| Free-threaded Python | Not tried: the product supports 3.11. |
| One kernel call per Python thread and phase | Not built. Starting a phase still hands the GIL through 15 threads. |
| **A job queue that kernels post to, served by threads that never take the GIL** | Chosen; about 350 lines in `kernels/`. |

A poster runs its own job, so helpers only ever add speed. Jobs nest: each layer of a block is a loop over column
groups, which its owner normally runs alone, and which idle threads join at the end of a pass. The same mechanism gives
a batch of 100 rows one block whose columns are shared, instead of 13 blocks that each stream all weights.

A dense chunk's gradient, partial sums, packing, update, hash and differences are one task. Its 512 KiB of sums stay in
L2; the earlier segments of eight chunks did not.

## Each change by itself

Consecutive commits, 1 x 16, batch 4,096, on 16 Zen 5 cores beside running tests. Median step in ms of three
alternating runs; the hashes were equal.

| Commit | Change | Embedding | Dense |
|---|---|---|---|
| c78124a | Release 0.1.0 | 47.1, 42.4, 40.4 | 116, 111, 110 |
| c9bd4bc | The queue; one call each for reading, the blocks and a batch of chunks | 32.4, 27.2, 27.4 | 89, 94, 85 |
| 1308aa2 | Parallel kernels for embedding rows instead of stripes; prefetch; three Python threads | 27.6, 23.7, 24.5 | 89, 93, 88 |
| 86fa285 | Borrowed arrays; a larger prefetch | 27.1, 22.9, 24.1 | 94, 92, 81 |
| 781a7e6 | Batches, waves and frames that grow with the threads | 24.2, 24.5, 24.4 | 83, 81, 79 |
| 9b3f897 | Corked TLS frames (link-io.md); two waves for a small model | 21.4, 22.8, 21.5 | 83, 82, 81 |

On an idle Zen 3 host (AVX2 kernel, so GEMM dominates), 0.1.0 against these changes together with those of link-io.md
and direct-exchange.md; three alternating runs, median step in ms, equal hashes:

| Workload, layout | Before | After |
|---|---|---|
| embedding (synthetic), 1 x 16 | 95, 90, 92 | 77, 70, 74 |
| dense, 1 x 16 | 530, 536, 564 | 389, 396, 436 |
| dense at batch 100, 1 x 16 | 73, 68, 79 | 54, 54, 53 |
| embedding (synthetic), 16 x 1 | 126, 124, 131 | 119, 115, 122 |
| small steps, 4 x 1 | 7.4, 7.4, 7.8 | 6.1, 7.1, 5.9 |

## Variants

The shared host drifted between 24 and 45 ms for the same embedding step, which hid everything in separate runs. Most
variants were therefore switched every six steps inside one run. Each figure is the median of 60 to 95 steps, in ms,
at 1 x 16 and batch 4,096; compare only within a row.

| Question | Result | Kept |
|---|---|---|
| Batches that cross layers | 45.9 to 40.7; at batch 65,536, 245 to 226 (15 steps) | yes |
| Frames of 8, 16, 32 chunks | 37.1, 34.4, 32.3 | they grow with the threads |
| 1, 2, 4 chunks per thread in a batch, wave and frame | embedding 30.6, 28.8, 29.5; dense (24 steps) 129, 116, 111; dense at batch 100: 65, 48, 43 | 4 |
| 1, 2, 4 waves for the 3M dense values | 24.8, 24.1, 24.9 | 2 |
| 2, 3, 4 Python threads for tasks | 30.5, 28.8, 28.9; 8 threads were slower in separate runs (34 against 31) | 3 |
| Idle threads share the panels of a gradient chunk | 45.9 to 43.7 in one run, 34.4 to 36.4 in the next; at batch 65,536, 245 to 250 | no |
| I/O threads write large frames, instead of the task | 40.7 to 41.9; 27.6 to 28.0; 24.1 to 23.9 | no |
| The holder-only worker is the root of the summary tree | 23.8 to 24.1 | no |
| SCHED_IDLE for helpers | 28.1 to 29.3, although separate runs had shown 27.3 to 24.2 | no; it would also starve beside other load |
| SCHED_BATCH for helpers | 27.6 to 27.6 | no |
| Two helpers fewer, and three in the holder | 27.6 to 26.6 | no: a holder needs its threads at batch 100 |
| Long time slices, nice 10, `sched_yield` between tasks, 20 times less spinning (separate runs) | within the drift | no |
| Batches cut exactly where frames are (dense at batch 100, three pairs of runs) | 37-40 to 37-43 | no |
| Tasks borrow their arrays | Reference counting was 3% of all cycles at batch 65,536; the gain was not timed by itself | yes |

The wrong guess, twice, was the scheduler. Timelines showed Python threads waiting milliseconds for a core, and one
pair of separate runs seemed to confirm it. Inside one run no policy helped. What helped was always fewer, larger
tasks and frames.

## What it costs

A kernel that calls others is optimized again with all of them. Cold compilation went from 41 to 58 core-seconds, and
from about 12 to 23 s on many cores, where the chain of dependent kernels decides. Each thread has 2 MiB of scratch
memory. The cache of `ring/` now depends on the source of `model/`, `optimizer/` and `training/`.

## What remains

The same kernels without hashes, replica, saves or sockets (`benchmarks/bare_steps.py`) take 18.6 ms for the embedding
step, against the product's 24 to 29. Two paths are about equally long, so shortening one alone gains nothing:

- The computing worker: 2 ms until the holder is ready, 11 for gradients and updates, 1 for the summary, 11 forward.
- The holder's round trip: 8 ms of gradients, 7 for 2 to 4 MB through TLS, 4 for its update, 6 for summary and result.

Computing the next gradients before the result arrives would shorten the second; it needs a whole int64 gradient in
memory. Python's `ssl` returns after every 16 KiB, at about 1.1 ns a byte on each side, so a job that keeps all its
units active loses more here. At batch 100 the dense model is bound by updating 21.5M values twice and hashing them.

A random test of ring shapes, written for the review of this change, corrupted the heap. The queue was the suspect; the
cause was a buffer of one tile in `_read_chunks`, which a hidden layer of width 1 had always overrun.

## Sixteen processes at batch 65,536

Dense at 16 x 1 takes 1.5 s a step, where 1 x 16 takes 1.0 s, and that ratio to the peer is the closest to its target. One series
gave 1.86x, so it was compared with 0.1.0 in two alternating pairs: 1,522 and 1,623 ms before, 1,510 and 1,530 now. It is no
regression. That series measured only a few steps a run; windows of 20 s gave 2.04x. In single runs, a backward pass without layers
(1,531 ms), blocks of 384 rows (1,489) and equal slices (1,500) were all inside the unchanged code's range of 1,510 to 1,760.
The untested explanation is memory traffic: sixteen private copies of the weights do not share the L3 cache.
