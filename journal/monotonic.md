# Monotonic constraints

## Problem

A validator's sweep found, for all 2,000 loans that it tried, a range in which a higher loan-to-value ratio lowered the risk, by up to 11.5%.
A penalty on the training data cannot rule that out for other inputs. Bounds on single weights can, need no change in the passes, and keep a step a sum over samples.

## Which units see a constrained column

The first design gave a share of the units non-negative weights throughout. With ReLU, such a network is convex in its inputs, so it cannot say
that one of two adverse values is enough. Letting every other unit fall with the risk, and enter the next layer with the opposite sign, removes that limit at no cost.

Test AUC with the untuned settings of `init`, the mean of two seeds. `planted` is the table of `benchmarks/monotonic.py`. The initial weights were simply reflected.

| Signed units | HMEQ | cards | planted | The same with layers of 256 and 128 |
|---|---|---|---|---|
| No constraints | 0.9378 | 0.7901 | 0.7843 | 0.9490, 0.7908, 0.7856 |
| Half, all rising | 0.9333 | 0.7860 | 0.7750 | 0.9362, 0.7877, 0.7758 |
| Half, alternating | 0.9352 | 0.7878 | 0.7814 | 0.9408, 0.7892, 0.7834 |
| Half and at most 64, alternating | 0.9345 | 0.7870 | 0.7802 | 0.9400, 0.7889, 0.7819 |
| Three quarters, alternating (chosen) | 0.9360 | 0.7884 | 0.7820 | 0.9401, 0.7893, 0.7835 |
| All, alternating | 0.9367 | 0.7882 | 0.7817 | 0.9404, 0.7892, 0.7828 |

## Initial weights

Reflecting the usual draws looked harmless, and was on shallow models. But signed weights add up instead of cancelling, so each layer multiplies the
constrained signal by about a quarter of the signed unit count times the bound. AUC on `planted` after 400 steps of 1,024, one or two seeds:

| Initial weights | 512, 256 | 6 x 256 | 2048, 1024, 1024, 512 |
|---|---|---|---|
| No constraints | 0.7836 | 0.7823 | 0.7840 |
| Reflected, without a limit on the signed units | | | 0.6892 |
| Reflected, at most 256 signed units | 0.7690 | overflow at step 2 | 0.7504 |
| Reflected, at most 64 | 0.7747 | 0.7711 | 0.7736 |
| At most 256, thinned to a gain of 1 | 0.7755 | 0.7745 | 0.7743 |
| At most 256, scaled to a gain of 1 | 0.7758 | 0.7757 | 0.7747 |
| The same, and one constrained column for each first-layer unit (chosen) | 0.7784 | 0.7796 | 0.7776 |

A gain of 0.5 did as well as 1, and 2 did not. Residual layers add 1 to the gain, so theirs is a quarter; that value was not tuned. The last row was not in the plan: with equal signs,
all first-layer units started as nearly the same sum. The remaining gap is 0.003 to 0.006 in these short runs, and 0.0014 with the settings of `init`. Its cause is not known.

## Where the bounds are applied

The update kernel reads one byte of bounds for each value, behind a branch that jobs without constraints never take. Chunks with equal bytes share them.
A second pass over the new masters would have had to redo the differences and the checksum, after stores that bypass the cache. Three alternating runs gave ratios of
processor time of 1.00 to 1.005 for `small-step`, 0.99 to 1.03 for `5m` and 0.94 to 1.03 for `weekly`, on a host with four times as many runnable threads as cores.
Traffic between machines was not measured.

## The proof

`verify` does not check the optimizer's bounds. It builds the tables, and propagates which values can rise and fall through the signs of the compute weights.
So a mistake in the bounds cannot prove itself. A constrained ONNX model looks its probability up in a table, because a runtime's sigmoid is an approximation, and
near a logit of 12 its float32 error exceeds the step between two logits.
