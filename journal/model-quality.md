# Quality of the integer model

## Problem

The experiments before the design only simulated the training recipe. The product's arithmetic differs from it, and a released
format cannot change. The limits: mean AUC at most 0.002 below float32, and mean log loss at most 0.5% above,
or inside the float model's own range over three seeds.

## The twin

| Question | Options | Choice |
|---|---|---|
| Initial weights, sample order | PyTorch's own; the job's | The job's. On HMEQ the seeds differ by 4% in log loss, which would hide a 0.5% gap. |
| Activation | the bounded ReLU; plain ReLU | Plain, so that any cost of the bound counts against us. |
| Optimizer | a copy of our update in floats; stock AdamW and SparseAdam | Stock, with our betas and schedule. A copy would share our mistakes. |

## Results

`python -m benchmarks.quality CASE`; means of three seeds, on 400,000 held-out synthetic records or every fifth
HMEQ row, with the final arithmetic.

| Case | Hidden sizes | Batch x steps | AUC: integer, float32 | Log loss: integer, float32 |
|---|---|---|---|---|
| synthetic | 256, 128, 128 | 1,024 x 2,000 | .7752, .7752 | .11841, .11841 |
| hmeq | 128, 64 | 128 x 1,500 | .9464, .9470 | .23083, .23021 |
| residual | 5 x 128 | 1,024 x 2,000 | .7743, .7746 | .11856, .11851 |
| high-default-rate | 256, 128, 128 | 1,024 x 2,000 | .7669, .7670 | .42381, .42378 |
| deep | 6 x 1,024 | 512 x 600 | .7615, .7617 | .12025, .12022 |
| wide | 2,048, 1,024, 1,024 | 1,024 x 1,000 | .7720, .7720 | .11888, .11889 |
| huge-batch | 64, 64 | 2,097,152 x 60 | .7840, .7841 | .11721, .11720 |
| long | 256, 128 | 256 x 40,000 | .7814, .7815 | .11755, .11753 |

Every case meets the limits, and none overflowed. The integer model trails by at most 0.0006 AUC
and 0.27% log loss, both on HMEQ, where the twin's own seeds span .9453-.9488 and .2241-.2343. Before the default
warm-up of 20 steps, six of these cases were run too, and met the limits; the largest gap was 0.47% on HMEQ.

Batch 2,097,152 was tried only on a small model, with a learning rate of 0.01, because the twin takes minutes
even there. The 5M model ran 40,000 steps of 256 samples through `train`, with default settings, without overflow.

## Inactive units

On the dense workload (6 x 2,048) most gradient sums become zero, which looked like a fault of the rounding.
It is not. Share of zero weight gradients at batch 256, default rate, one seed:

| Step | Integer, all layers | PyTorch (bfloat16 autocast), layers 2 to 6 |
|---|---|---|
| 10 | 34% | 1%, 7%, 22%, 39%, 51% |
| 30 | 77% | 33%, 71%, 80%, 85%, 86% |
| 60 | 85% | 49%, 73%, 67%, 80%, 87% |

The model is far wider than the synthetic label needs, and both lose their units. Zero sums pack to nothing, so
traffic at the default rate flatters the product; `--learning-rate 0.00001` gives the other extreme.
