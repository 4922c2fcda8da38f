# Hiding the all-reduce behind the next forward pass

## Problem

At batch 1,048,576 on 64 machines of 8 cores a step took 585 ms. Its arithmetic needs 135 ms, and nothing overlapped.

Roofline, for one machine: it sends and receives 21 MB. Bare sockets moved that in 110 to 140 ms to 8 or 15 peers, and one pair carried 42 to 72 MB/s.
The next forward pass needs the first layer and the embedding rows, which are eight dependent hops away. So a step takes at least the longer of two chains:

| Chain | Bound | Traced on 16 machines | On 64 |
|---|---|---|---|
| First weights, then forward and backward | 60 + 135 ms | 135 + 137 | 190 + 135 |
| The whole collective, then the last wave and backward | 170 + 35 ms | 280 + 41 | 355 + 35 |

## Design

A slice's first blocks keep their activations, and `run_forward_units` advances them by a range of units. A second thread runs that pass, and blocks until the
collective releases more units. Releasing is a task of the step's graph, so it needs no callback. The backward pass waits for all tasks of the previous step, because it
overwrites their operands. The collective of step k + 1 still starts only after step k has committed, which recovery relies on.

This replaced run-ahead and the serial summary. Shared weights and the second link to a peer were deleted with them.

## What each change gains

16 machines of 8 cores, the weekly model at 16,384 samples a machine, unless stated. Equal runs differed by 8%: three that by mistake had the same code took 385, 401 and 421 ms.
So the later comparisons switched the variant every four steps inside one run, and are medians of 27 to 30 steps.

| Change | Before | After | Kept |
|---|---|---|---|
| The overlap, against 38c67b3; separate runs | 435 ms | 358 | Yes |
| The same at batch 65,536, against one wave; separate runs | 202 | 174 | Yes |
| An I/O thread reads | 356 | 345 | Yes |
| It also writes the large frames | 345 | 323 | Yes |
| Compute threads at nice 15 | 323 | 303 | As the next row |
| `SCHED_BATCH` instead, which does not lose to other processes | 333 | 337 | Yes |
| Those three at batch 65,536 on 64 machines; means of 140 steps | 149 | 139 | Yes |
| Rotated stripes, chosen by load: the busiest link among 64 machines; counted, not timed | 4.5 MB | 1.9 | Yes |
| A second I/O thread | 333 | 369 | No |
| A GIL switch interval of 0.2 ms | 333 | 336 | No |
| A second task thread | 303 | 386 | No |
| CUBIC instead of BBR | 304 | 303 | No |
| Send buffers of 400 KB | 303 | 315 | No |
| A window of two waves; separate runs | 358 | 378 | No |
| Own sums computed before the neighbours' arrive; 64 machines, separate runs | 481 | 508 | No |
| `--collective direct`; separate runs, before the I/O thread | 402 | 363 | Not a ring |

## Wrong guesses

- **Buffer bloat.** With seven saturated links, a round trip on an eighth took 24 to 28 ms, and 9 ms with send buffers of 240 KB. But the first weights did not arrive
  sooner with such buffers, and the sums arrived later. A small buffer needs a thread that refills it every few milliseconds.
- **The network as the only limit.** One thread packed, added, encrypted and polled for 240 ms of each step, and frames arrived at 120 MB/s where bare sockets had 170 to 270.
  Moving the sockets to another thread gained most, although [an earlier test](link-io.md) with small frames had shown the opposite.
- **Groups of two** send 17 MB instead of 19, but 7.75 MB of it on one link before any sum: 600 ms on 64 machines. [The cost model](group-sizes.md) now prices the busiest link.
- **A late summary.** Marking the successors of late tasks as late made the summary skip the replicas' totals when every worker holds every chunk. The checksum caught it.

## Not built

- **Better packing.** On six tiles of a trained model, sums take 13.8 to 17.3 bits. A Rice code would save 6 to 8%, and with a scale for each row and column 6 to 20%.
- **Sharing the last samples.** Machines end their backward passes up to 40 ms apart. But the longer chain is the collective, in which each machine sends all sums however few samples it has.
- **Factors streamed during the forward pass.** They need all weights, so they exclude the overlap above.
- **Encrypting whole frames.** TLS takes about 50 ms of the I/O thread and 3,000 releases of the GIL a step. A record layer of our own is not worth that.
- **Undoing an aborted step's differences locally.** It would save a repair of 5 to 7 MB in two of three crashes, and cost a copy in every step.

What remains is the slowest machine of each step, which needs 250 to 290 ms for its sums where the median needs 180; see [prompt-machines.md](prompt-machines.md).

## Result

docs/reference/performance.md has the pairs. The gain is 1.4x at batch 1,048,576, and within the noise at 2,097,152, at 65,536 and on one-core machines. At 2,097,152,
38c67b3 ran at 3.6M samples/s on this cluster, where it had measured 3.0M on another. On 128 one-core machines, the step took 611 ms without the overlap and 584 to 600 ms with it:
one core has no idle time to fill. The first pair there, 0.88, looked like a regression, and the third was 1.12. One pair says nothing on these machines.

In the whole job, a crash cost two generation changes. Merging the second one, which moves the prefetched chunks, into the next crash would gain 2%.

## The figures of 38c67b3 against 2dec89c

"Product" is 38c67b3. The dense rows and the comparison with DDP were not repeated.

| Workload | Machines x (workers x threads) | Runs | Product | Released | Ratio of each pair | Target | Step | `plan` |
|---|---|---|---|---|---|---|---|---|
| weekly | 64 x (8 x 1) | 3 | 327,000 (241,000-418,000) | 147,000 (93,000-224,000) | **2.6, 2.2, 1.9** | 2.5x | 185 ms | 151 ms |
| weekly | 16 x (8 x 1) | 3 | 240,000 (199,000-247,000) | 159,000 (156,000-164,000) | 1.3, 1.5, 1.6 | | 252 ms | 189 ms |
| weekly | 16 x (1 x 2) | 3 | 141,000 (137,000-142,000) | 84,000 (80,000-84,000) | **1.6, 1.7, 1.8** | 2x | 414 ms | 328 ms |
| dense, 4,096 | 16 x (1 x 2) | 2 | 13,600 (13,500-13,800) | 4,340 (4,290-4,380) | 3.1, 3.1 | | 288 ms | 227 ms |
| dense, 65,536 | 16 x (1 x 2) | 1 | 59,000 | 36,100 | 1.6 | | 1,036 ms | **555 ms** |
| weekly | 512 x (1 x 1) | 1 | 233,000 | does not run | | | 247 ms | 191 ms |
| 5M | 999 x (1 x 1) | 1 | 25,800 | does not run | | | 150 ms | 156 ms |

- The last two rows are from another cluster, before the integrity checks. `plan` had `--bandwidth 300 --latency 1`.
- **The goal of 1,000,000 samples/s on 512 workers is missed.** The roofline is 33 ms a step. Cores are 65% idle: each of about 15
  dependent hops waits about 10 ms for the slowest virtual machine. The 5M model's roofline of 21 ms is almost all latency.
- At 64 x 8, a machine sends 5.6 MB a step (released 18; target 7). The 99th percentile is **3 times** the median step (target 1.5),
  and the goodput **1.2 to 1.7 times** that of 16 x 8 (target 2).
- Rings and `--collective direct` differ by less than the drift: 138 to 172 against 155 ms at 64 x 8, and 255 to 273 against 254 to 277 ms on 116 machines.
- DDP with its lossy float16 hook reached 3,040 and 25,000 samples/s on the two dense rows, on a cluster on which the released code was
  1.5 to 2.3 times as fast. Against those figures the product has **4.5x and 2.4x** (targets 6x and 4x).
- Active units were not measured in these runs; [Model quality](model-quality.md#active-units) has them for the same models.

## Which steps overlap

Dense chunks travel in *waves*. In a large step, wave 0 has layer 0 and the small tensors, and up to five more have the
other layers, in the order in which a forward pass reads them. The pass starts when wave 0 and the embedding rows have
arrived, and computes each wave's units as soon as their weights are final. It keeps the activations of up to 64 MiB of samples
for each thread; further samples run when all weights have arrived.

A step is *large* if it has backward sampling, two hidden layers or more, several computing workers, and at least 2^32
multiplications for each thread, which is 430 samples of the weekly model. In any other step, the waves are in the order of the backward pass. The next
forward pass then starts after the last wave, and overlaps only the summary.
