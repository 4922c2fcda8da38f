# Speed on one host

## Problem

On 16 Zen 5 cores the dense workload (21.5M weights) ran at 2.65x PyTorch DDP at batch 65,536, 2.25x at 4,096 and 0.57x at
100. The targets are 5x, 3x and 1x, with at least 85% of the units active.

## Roofline

Processor time of one Zen 5 thread in ms, with backward sampling, in the first steps. Minimums on a busy host.

| Stage | Batch 100 (48 kept) | Batch 4,096 (1,095 kept) |
|---|---|---|
| Forward | 6.9 | 271 |
| Backward | 3.9 | 93 |
| Gradient sums and their checksum | 7.5 | 87 |
| Update | 17 | 9, partly hidden in the noise of the row above |
| Weights hash | 35 | 33 |
| Differences into the compute weights | 5 | 31 |
| Second holder: sums and update | 24 | 96 |
| All | 100 | 620 |

The forward pass runs at 650 GOP/s, against 665 for two `vpdpbusd` a cycle at the nominal 2.6 GHz. The guess that it had room
was wrong, so the GEMM kernels are unchanged. At batch 100 the largest stage is SHA-256 of 86 MB, which the ledger's
format fixes. Divided by 16 cores, these times allow 16,000 and 106,000 samples/s.

## Factors for the second holder

`train` has one computing worker and one holder-only worker. With active units, the totals between them are about 40 MB a
step at any batch size, on one link. Python's TLS takes about 1.1 ns a byte on each side, on one thread: more than the
whole step should take at batch 100.

| Option | Verdict |
|---|---|
| Plaintext between the machines of one host | Not built. It would only change what the benchmark measures. |
| More links | Not built. Each TLS record takes the GIL. |
| Two computing workers with factor exchange | 18.6 MB a step at batch 100: each still sends half of the totals. |
| **The holder gets the factors and computes the totals** | Chosen: 0.5 MB at batch 100, and 11.7 MB instead of 39 MB at 4,096 with 16 threads. |

It repeats the gradient GEMM, so a cost model decides for each layer. Large batches and single threads with many kept rows send totals.

## Measured

**The three targets are not measured.** The idle hosts that were available were Zen 3, which lacks the peer's bfloat16
instructions. The Zen 5 host had two or three times as many runnable threads as cores, which slows a threaded peer more than
the product. What can be compared there is processor time, which for the product sums both holders, saves and TLS. Milliseconds a
step from `python -m benchmarks.goodput compare dense --layouts 1x1 --peer-layouts 1x1`:

| Batch | Product | Product without sampling | Peer | Peer with sampling | Runs |
|---|---|---|---|---|---|
| 100 | 149 to 171 | | 93 to 107 | | 3, alternating |
| 4,096 | 908 | 1,410 to 2,104 | 2,241 | 1,398 to 1,787 | The median run of 3; ranges of 3 |
| 65,536, four threads | 8,779 | 19,292 | | | 1, at the same time |

The product had 94 to 98% active units. At batch 65,536 it trained 25,500 samples/s with sampling and 12,500 without: 2.05x, over
steps in which the model had not yet learned much. At batch 100 it still needs 1.6x the peer's processor time, so it reaches 1x only if it uses
16 cores that much better than the peer does.

On 16 idle Zen 3 cores (AVX2 kernels, learning rate 0.0002, one run each), with the same kernels without hashes, replica and saves:

| Batch | Product, samples/s | Kernels alone | Active units |
|---|---|---|---|
| 100 | 2,226 | 4,774 | 94% |
| 4,096 | 15,879 | 22,478 | 92% |
| 65,536 | 23,191 | 23,401 | 98% |

## Small version 1 steps

With four workers at batch 100, a profile of 400 steps shows 3% more processor time on the task threads than the last release, and 45
frames a step instead of 41; four of the added frames are embedding rows. Unprofiled runs on the overloaded host took 20 ms against 15.
Computing the learning rate on integers removed about 1%. The rest is open.

## Threads by default

`train` took one core. It now takes all that its affinity and cgroup allow, but at most one for each millisecond of a step's
estimated processor time. That limit is an estimate from the 50 us that waking a thread costs in each of a step's
parallel loops; it was not tuned.

## One vector layer

The kernels' vectors and the codec's blocks each had their own Numba type and their own lowering to LLVM. `Lanes` now defines every
operation once, and one Numba type of any width exposes it. Writing SHA-256 and AdamW in that type too was not tried: they
are unrolled by Python loops while the code is generated. In three alternating runs on a busy host, packing a chunk took 118 to 134 us
against 97 to 132 before, and version 1 steps of three shapes had equal hashes and overlapping times.

## Why batch 100 became slower than 38c67b3

Commit 8639098 took 8 to 21% longer a step on 16 idle Zen 3 cores. Its GEMMs took the same processor time as before, with either back end, and its update 2 to 5% more.
The [row check](row-checks.md) adds 3 ms with VNNI and 11 ms with AVX2, which is only 2 to 3% of the step's processor time. But every update waits for it, and it was nearly serial:

| Cause | Change |
|---|---|
| A task had 2^23 products, so with 8 rows a layer had 4 tasks for 16 threads. With AVX2 that is 2.7 ms or more of a 46 ms step. | A weight counts as at least 32 products, which gives 16 tasks. |
| The check was queued behind six tasks that pack factors, on three task threads. | A lone worker packs all layers in one task. |
| Since the sparse GEMM, each column task allocated its tile from the heap. A worker's threads share one heap and its lock, and start these tasks together. | Tiles, and the tables for hashing and applying a chunk, are on the stack. |

**These three were not timed on idle cores.** The host had two to four runnable threads a core, which hides any wait. They follow from the traces' order of
tasks and from the processor times. The I/O thread and `SCHED_BATCH` were wrong suspects: one computing worker on one host uses neither change.

[Faster hashing](weights-hash.md) pays for the check's processor time. With AVX2, in profiles of two simultaneous runs, the step's total fell from 7.2 to 6.9 times that of
the unchanged gradient kernel, and at batch 8,192 from 7.5 to 6.7. Narrower vectors in the AVX2 update, or one horizontal sum a chunk, changed it by -6 to +11%, and were dropped.

## How far 10 times the peer is

Shares of the processor time of both holders before the changes above, from `perf` on a busy Zen 5 host:

| Kernel | Dense, 100 | Dense, 4,096 | Dense, 65,536 | Weekly, 16,384 on 8 threads |
|---|---|---|---|---|
| Processor time a step, ms | 200 | 707 | 7,628 | 943 |
| Forward GEMM | 4% | 35% | 64% | 42% |
| Backward GEMM | 3% | 10% | 9% | 7% |
| Gradient GEMM | 9% | 19% | 11% | 8% |
| Update | 19% | 5% | 1% | 2% |
| Hash | 16% | 4% | 0.4% | 1.4% |
| Helpers that spin | 17% | 5% | 0.4% | 0.7% |
| All else, with the operating system | 32% | 22% | 15% | 39%, with the saves |

The roofline has the GEMMs at 665 GOP/s, the update at its measured 17 ms for each holder, and the hash at 28 ms, all on 16 cores:

| Batch | Rows that run backward | Roofline, ms of processor time | Samples/s | Times the peer | Measured on 38c67b3 |
|---|---|---|---|---|---|
| 65,536 | 12% | 5,320 | 197,000 | 9.3 | 6.2 |
| 65,536, with the [zeros skipped](sparse-gemm.md) as now | 12% | 4,860 | 216,000 | 10.1 | |
| 4,096 | 27%; both holders compute the gradients | 540 | 121,000 | 6.7 | 3.3 |
| 100 | 48%; the same | 78 | 20,500 | 3.0 | 0.62 |

So 10 times is above the dense roofline at every batch size, and needs 99% of the sparse one, which leaves out the 15% of all else.
Only fewer multiplications help at 65,536, and pairing rows gained 6% there. At the smaller batches the
largest gap is the use of the cores: 24 ms on 16 cores are three times the kernels' processor time at batch 100. That step also moves 0.8 GB through memory. Which of the two binds is open.

Not built:

- Running gradient, checksum and update on eight rows at a time, so that the int64 sums stay in L1. Writing them to L2 and reading them twice is an estimated 10% of the step at batch 100.
- `vpmaddubsw` in the AVX2 kernel. It is exact while all weights are within 64, as those of the hidden layers were here, and needs 24 operations instead of 46.
- Dense tiles for a block whose columns several threads share. Its rows are paired on one thread, which at batch 100 costs an estimated 1% of the step.
