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
