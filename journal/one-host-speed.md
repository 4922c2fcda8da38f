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
