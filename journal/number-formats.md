# Number formats of the network

The specification is `docs/reference/numerics.md`. This entry says why it looks the way it does.

## Starting point

A NumPy prototype with exact integers matched float32 (test log loss / AUC):

| Setting | float32 | Integers |
|---|---|---|
| Synthetic loans, 3 seeds | .11436 / .8095 | .11439 / .8095 |
| Batch 65,536 | .11559 / .8014 | .11573 / .8006 |
| 40,000 steps | .11180 / .8240 | .11187 / .8234 |

Its weights (int8, exponent from the fan-in), inputs (Q6) and activations (uint8 Q5, bounded ReLU) are
unchanged. What had failed there:

- int8 deltas at a fixed scale pass short runs and then clip: AUC .7877 after 40,000 steps.
- RMSNorm gained nothing and overflowed its residual stream. Residual connections alone worked.
- Without weight decay, int16 deltas reached 28,395 of 32,639.

A weight exponent that follows the previous step's maximum was slightly better at batch 65,536, but had
no long run and adds state to every checkpoint. It was not pursued.

## Deltas: one exponent per sample

The processor multiplies 8-bit operands, and the prototype's deltas had 16 bits. Two of the three GEMMs of
a layer take deltas, so this choice sets the speed.

| Option | GEMMs per layer | Status |
|---|---|---|
| int8, fixed scale | 3 | clips, see above |
| int16 as two limbs | 5 | not built |
| Two limbs, the high one only for rows that need it | 3.1 to 3.3 at a 3% default rate, 4.4 at 22% | not built; derived from the prototype's shares of such rows (3 to 13%, up to 70%) |
| Low limb, plus a sparse correction per value | depends on the data; needs a dense fallback | not built |
| int8 mantissas with one exponent per sample and layer | 3 | **chosen** |

A sample's deltas are its error times a Jacobian row. The error is what varies by orders of magnitude
between samples, while values inside a row are of similar size. So the large rows do not need 16
significant bits, only a scale. The exponent depends on one sample alone, and a delta is still an integer
at Q12, so sums stay exact and independent of the split.

In the backward GEMM a row's scale is free. The gradient GEMM sums over samples, so they are sorted by
exponent, and the accumulators are shifted left between exponents (Horner's rule). After 3,000 steps, 97%
of the samples have exponent 0 and none more than 3. Padding each exponent to groups of four samples adds
1 to 2% to that GEMM.

The exponent may reach 12, which is 16 times the range of int16 and costs nothing: the int64 sums allow
a batch of 6.9e10. That range is what makes sample weights up to 64 possible without a scale to tune.

Against PyTorch autograd on 2,000 samples, the relative error of a weight gradient is 0.1% in the output
layer, 0.3 to 1.2% in upper layers and 1.4 to 3.0% in the first. Its projection on the true gradient is below
0.3%, so it is noise and not bias.

The exponent never goes below 0. Finer scales for small errors would allow rounding to nearest, but every
extra fraction bit is one more bit per parameter on the wire, which is the bottleneck between machines.

## The cheapest stochastic rounding

Hidden sizes 1024, 512, 512, 512, batch 1,024, 3,000 steps, synthetic loans; log loss on 400,000 records.

| Noise | Vector operations | Seed 1 | Seed 2 | Seed 3 | AUC |
|---|---|---|---|---|---|
| A hash per value | 9 | .11820 | .11833 | .11823 | .7763 to .7767 |
| A hash per sample, plus unit x golden ratio (**chosen**) | 2 | .11824 | .11832 | .11824 | .7763 to .7765 |
| A hash per sample, the same for all units | 0 | .11822 | .11831 | .11823 | .7765 to .7766 |
| None: round to nearest | 0 | .11828 | .11837 | .11828 | .7764 to .7766 |

The guess was that rounding to nearest would fail clearly, because many deltas of the majority class are
below half a unit. It is only slightly worse, but on every seed. The three stochastic variants cannot be
told apart: gradient sums run over samples, so independence between samples is what matters. The third
one rounds all units of a sample in the same direction, which the next layer's sum could amplify in
wider networks than this one. Two operations per 16 values are below 0.2% of a 1,024-wide layer, so the
second one was kept. Dropout does use the full hash, because its masks must be independent between units.

## Smaller decisions

- A residual layer is `clip(x + Wx + b)`. The stream stays uint8, and the skip path shares the sample's
  exponent. Adding after the ReLU, or skipping two layers, needs a wider stream or a second set of deltas.
- The weighted loss is divided by the batch size, not by the sum of the weights: the divisor is then known
  before the step, like every other scale.
- The loss tables come from `decimal`, whose `exp` and `ln` are correctly rounded, so the specification can
  simply say "the nearest integer".
