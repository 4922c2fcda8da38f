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
