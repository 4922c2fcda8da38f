# The step of one worker with 16 threads

## Problem

The first comparison on an idle host, at batch 4,096, missed the 2x target: dense 1.69x and embedding 1.12x of the
peer's 1 x 16 layout. The product's embedding step took 47 ms but only 265 core-ms, so cores were idle 65% of the time.

## Timeline

Medians of 40 steps, with tracing on, in ms.

| Phase | Embedding: wall | Processor time per thread | Dense: wall | Processor time per thread |
|---|---|---|---|---|
| Forward and backward | 18 | 9 | 64 | 46 |
| Gradients, update, hash | 27 | 7 | 53 | 33 |
| The second holder finishes; summary round trip | 10 | about 0 | 12 | about 0 |

## Tried, each by itself

| Change | Embedding step | Dense step | Kept |
|---|---|---|---|
| Pin each pool thread to a core (one run) | 55 to 54 ms | | no |
| SCHED_BATCH for pool threads (one run) | 55 to 50 ms | | no: within noise |
| Idle-priority spinners on all cores, as a diagnosis (one run) | 55 to 47 ms | | no |
| Blocks of 128 rows (one run) | 63 to 68 ms | 137 to 139 ms | no |
| Half-size segments for the last third of the gradients (three runs) | 53-60 to 55-61 ms | 136-144 to 133-151 ms | no |
| Run the next step forward while the holders finish (three runs) | 60-74 to 53-60 ms | 144-156 to 136-144 ms | yes |
| Expand and digest the slice's indices once, not per block | not timed by itself | | yes: it came with the above |

The last rows were alternated on a host that had become about 20% slower, over the first 50 or 120 steps.

The first guess was the kernel's scheduler: woken threads stacking on one core. Pinning disproved it. A sampling
profile then showed the GIL held for at least 44% of the wall time, with the interpreter at 11% of all processor time:
about 22 ms a step that cannot run in parallel, spread over dozens of call sites, none above 8%.

Running ahead is limited to a ring with one computing worker. With several, a worker's threads would be busy when its
children's summaries arrive, and each level of the tree would add a forward pass of delay.

## What would close the gap

The embedding step needs about 26 ms for 2x. That takes one kernel call per thread and phase, with the task queue,
gradient, packing, update and hash inside compiled code. It crosses four layers; native-tasks.md is that work.

## The comparison afterwards

With other work on the host's remaining cores, the ratios came out at 1.5x (dense) and 1.0x (embedding): below the
single idle runs before the change, although the change gains in alternated runs here and in baseline.md. The manual
states these later, worse figures. Several layouts were tried once each beforehand: the product's 2 x 8 and 4 x 4 and
the peer's 4 x 4 were all slower than 1 x 16.
