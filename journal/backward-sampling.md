# Backward sampling

## Problem

The GEMM kernels run at the processor's peak, so more samples a second need fewer multiplications. Two thirds of
them belong to the backward pass and the weight gradients. With 3% defaults most samples have an error near 0.03,
and add little to the gradient. A float experiment kept the loss while it skipped 80 to 92% of the backward passes,
but it had no integer format, no threshold rule and no speed figure.

## The rule

A sample is kept with probability `|error| / threshold`, rounded up to a power of two, and its error is shifted left.
The shift is exact and never carries an error past the threshold, so no bound of the overflow proof changes.

A dropped sample adds about `|error| * threshold` to the variance. Summed over a calibrated batch, that and the
gradient's own variance are both proportional to the default rate. So the threshold alone sets the relative noise,
and the first guess, a threshold proportional to the default rate, was dropped before it was built.

Holdout log loss against the same job without sampling, and the share of kept samples. The network is 256 x 128 on the
version 2 synthetic source. These are means of two seeds (11 and 12), from before the level tables existed.

| Default rate, batch, steps | Rarer class per step | Threshold 1/8 | 1/4 | 1/2 |
|---|---|---|---|---|
| 3%, 100, 10,000 | 3 | +0.038%, 29% | +0.082%, 17% | +0.284%, 10% |
| 3%, 4,096, 3,000 | 123 | +0.028%, 28% | +0.054%, 17% | +0.115%, 10% |
| 3%, 65,536, 600 | 1,966 | +0.013%, 28% | +0.021%, 17% | +0.066%, 10% |
| 0.1%, 4,096, 3,000 | 4 | -0.042%, 1.2% | +0.025%, 0.7% | |
| 0.1%, 65,536, 600 | 66 | -0.014%, 1.2% | +0.085%, 0.7% | |
| 20%, 4,096, 3,000 | 819 | +0.001%, 87% | +0.016%, 72% | |
| 50%, 4,096, 3,000 | 2,048 | -0.013%, 98% | -0.022%, 94% | -0.006%, 82% |
| 20%, 512, ten epochs of 100,000 records | 102 | -1.4%, 81% | -2.9%, 67% | |

The loss rises about linearly with the threshold, and more slowly with many samples of the rarer class. The first rule,
`sqrt(count) / 128` up to 1/4, kept nearly everything at batch 100 for no gain in loss. The chosen one is the fourth root of
the count over 16, up to 3/8. It aims at half of the allowed 0.1%. The last row overfits its rare keys; there sampling
acts as a regularizer.

## Result

`python -m benchmarks.backward_sampling`, with the final defaults and seeds 1 to 3, which chose nothing. Speed is the ratio of
processor times on one thread of a busy host, for a network so small that reading and embeddings count.

| Default rate, batch, steps | Log loss, mean (each seed) | Kept | Speed |
|---|---|---|---|
| 3%, 100, 10,000 | -0.010% (+0.02, -0.03, -0.02) | 35% | 1.09x |
| 3%, 4,096, 3,000 | +0.040% (+0.03, +0.02, +0.07) | 18% | 1.96x |
| 3%, 65,536, 600 | +0.030% (+0.02, +0.04, +0.03) | 12% | 2.51x |
| 3%, 2,097,152, 60 | **+0.227%** (+0.13, +0.17, +0.38) | 13% | 2.54x |
| 3%, 2,097,152, 200 | +0.046% (+0.03, +0.04, +0.07) | 12% | 2.63x |
| 0.1%, 4,096, 3,000 | +0.012% (0.00, +0.02, +0.02) | 1.6% | 2.62x |
| 0.1%, 65,536, 600 | +0.064% (+0.05, +0.03, +0.11) | 0.9% | 3.09x |
| 20%, 4,096, 3,000 | +0.026% (+0.03, +0.03, +0.02) | 60% | 1.22x |
| 50%, 4,096, 3,000 | +0.013% (0.00, +0.02, +0.02) | 82% | 1.04x |
| 20%, 512, ten epochs | -3.4% (-3.0, -4.5, -2.7) | 64% | 0.99x |
| Weights of 1/16 | -0.003% (-0.02, 0.00, +0.01) | 18% | 1.84x |
| Negatives 12 times as heavy | 0.000% (0.00, +0.01, 0.00) | 73% | 1.14x |
| Positives 10 times as heavy | -0.010% (-0.02, +0.02, -0.03) | 38% | 1.48x |

The run of 60 steps misses the 0.1%. It is far from converged, and any change moves it: between the thresholds 3/16 and 3/32,
its seeds moved by -0.57%, +0.27% and +0.05%. At 3/16 the mean was +0.005%. The run of 200 steps was added after that miss, with the rule unchanged.

## Sample weights

| Option | Verdict |
|---|---|
| Threshold in absolute units | Not built. Weights of 1/16 would keep 16 times fewer samples. |
| Sample by the unweighted error | Not built. If negatives were downsampled and carry weight 20, the added variance is about 12 times the threshold instead of about once. |
| Scale by the mean weight | Not built: about 7 times in that example, because the heavy class sets the mean. |
| **Scale by the lower of the two classes' mean weights** | Chosen. At threshold 1/4: weights of 1/16 +0.039% (16% kept), heavy negatives -0.002% (84%), heavy positives -0.001% (31%). |

A format 1 dataset has no weight sums, and reading all records to get them would make the job depend on more than the
manifest. It gets the smallest weight, so it stays right and gains almost nothing.

## Storage of the kept rows

| Option | Verdict |
|---|---|
| Run backward on each forward block's kept rows | Not built. About 30 rows would stream all weights. |
| Run the kept rows forward again | Not built: 1 + 3k instead of 1 + 2k passes for a kept share k. The PyTorch peer has to do this. |
| Each thread collects its own kept rows | Not built. Every thread would end with a short block. |
| **One shared store, filled by atomic additions; then even blocks** | Chosen. It costs one barrier and a copy of each kept row's activations. |

Rows arrive in any order, which is harmless because each carries its position and all sums are exact. A micro-batch
now ends when its kept rows fill half of the store, not after a fixed number of samples. So a long slice writes its
int64 sums several times less often. Jobs without sampling keep the fused pass, in which a block stays in one core's cache.

The kept positions' digest is a sum, so it travels with the other statistics, and needs no order.
