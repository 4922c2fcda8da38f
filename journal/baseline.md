# Baseline

The tag `baseline` is commit `9e86251d076f0a703ac181cf218732ca26c37b6c`: the first on which the main job was run from start to finish
(prepare, train on 8 workers, kill, resume on 3, evaluate, export, verify, replay on 5).

It is not a naive version. The first kernels already had fused epilogues, and the first ring already packed
its sums, because the design and the prototypes called for them. The gain of each such lever is in its own entry.

## The end of the round against it

Commit `29c11cc`, batch 4,096, synthetic data, 16 cores of an idle Zen 3 host (AVX2 kernel), three alternating runs.
Median step in ms; the chain hashes were equal in every run.

| Workload, layout | `baseline` | `29c11cc` |
|---|---|---|
| dense, 1 x 16 | 544, 550, 554 | 506, 546, 552: no gain beyond the noise |
| embedding, 1 x 16 | 104, 104, 106 | 88, 88, 89 |
| embedding, 16 x 1 | 126, 126, 130 | 121, 122, 122 |

## After the parallel kernels and the direct exchange

Commit `f59d83b`, by the same method. The chain hashes were equal in every run.

| Workload, layout | `baseline` | `f59d83b` |
|---|---|---|
| dense, 1 x 16 | 597, 587, 590 | 479, 427, 438 |
| embedding, 1 x 16 | 119, 109, 110 | 77, 81, 77 |
| embedding, 16 x 1 | 137, 134, 132 | 114, 114, 115 |

## With overlapped steps and the integrity checks

docs/reference/performance.md has commit `fbf2819` against `baseline`, 2dec89c and 38c67b3. The 5M model of version 1 is 9 to 18% slower than on 2dec89c in all three rounds; it was not profiled.
Before the integrity checks, version 1 jobs took 0.6 to 1.0 times the time of 2dec89c in five shapes, and steps of batch 100 on four workers 1.04 to 1.13 times.

At commit 8639098, the dense step at batch 100 took 1.21, 1.08 and 1.15 times as long as on 38c67b3. The parallel row check and the SHA instructions brought that to 0.83 to 0.87;
[one-host-speed.md](one-host-speed.md) has what each gains. On the same host, the float32 peer trained 2,300 to 2,800 samples/s at batch 100 and 3,700 to 4,800 at batch 4,096, against 1,800 to 2,800 and 16,300 to 17,800.
