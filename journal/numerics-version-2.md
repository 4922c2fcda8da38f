# Numerics version 2

## Problem

Version 1 matched its float twin, but the twin is a weak model. It predicted 10% for a delinquency count at which
35% default, its wide layers lost most of their units, and it trailed tuned LightGBM.

All figures are validation AUC x 10,000 on training rows. "Float" is a PyTorch model with one fold and one or two
seeds, where a small set's noise is about 30. "Integer" is the product's trainer, with four folds on small sets.
The host was busy, so every experiment was short.

## Level tables

| Option | Result | Decision |
|---|---|---|
| No learning in the tables (float) | -433 churn, -138 HMEQ, -93 adult, -83 cards; +177 on Lending Club, which overfits | Learn them |
| 128 or 255 segments instead of 32 (float) | +5, +6 | 32 |
| 4 channels instead of 2 (integer) | +96 HMEQ; within 45 elsewhere. 8 channels: -12 (float) | A key, 2 to 4 |
| Half the plain slope, for headroom (float) | -18 | No |
| A dead zone on the increments (integer) | +5, -4 | No |
| Random initial increments (integer) | +49 HMEQ, +9 adult; not tried on noisy sets | No |
| A free value per level (float) | +64 adult, whose capital gains are codes; -411 to -916 elsewhere | Only with a threshold |
| The same with a dead zone of 3 standard deviations (float) | +64 adult; 0 to 2 on four sets; -217 Lending Club | Keep |
| Plus an epsilon for the offsets (integer) | Synthetic 40,000: -228 to +121, as without offsets; adult keeps its +64 | Keep |

The dead zone works because AdamW's equilibrium is a z-score: the mean of Adam's ratio for one level is
`z * sqrt(batch / records)`. A first version put that factor into the threshold. Then a warm start on another
dataset size would change the model at step 0, so the factor went into the rate instead. Without the epsilon, a level
with 30 negative records has a self-normalized z of 5.5 at any base rate.

**A wrong guess: passing the gradient through the clip.** It looked harmless. With it, the worst error over the values of a skewed
count was 3 to 88% in seven jobs, and a *higher* rate made it 50 to 250%: the values 2 and 3 both ran into the limit of
127 and merged, while their gradients cancelled. Dropping deltas that point outward gave 6 to 16% in six jobs, with
the largest errors in the jobs that see a value about 200 times. The seventh job, whose effects go up, down and up
again, is still 34% off after three epochs.

The backward pass sums the unrounded totals of layer 0 at Q14 by segment: one 64-byte addition per sample and
column, and 4 KB per column and thread. Summing by level would need 8 KB.

## Level spacing

A power of the counts spreads a count column, but leaves no gap between the zero and the smallest amount of a
zero-inflated column. The log odds of the rank handles both. Blending by the commonest value's share keeps continuous
columns uniform. Against rank levels (integer): +44 adult, +63 synthetic, -25 HMEQ, +11 on average.

## Rare keys

| Option | InstEval, bird strikes (float) |
|---|---|
| A scalar per key added to the logit | +37, +37 |
| A quarter of the embedding rate | not run, +35 |
| Adam's epsilon at about one sample's gradient | +79, +64 |

The epsilon needs one coefficient and no new tensor. What a rare key memorizes then grows with its rate times the
epochs, so the default rate bounds that product, and `init` varies it.

Decaying *all* rows at every step, as dense AdamW does, is true shrinkage by count. Emulated, it gained up to 475 in
runs of 16 epochs, but against the best short run only -38, +1, +22 and +59 on four sets. It needs rows without a
gradient to travel through the step, so it was left out. It is the first thing to try for a version 3.

## Dropped: weight averaging

With a linear decay to zero, the average gained +7, +8, -7 and -1 on the four sets that did not overfit (float). Its larger gains
were those of stopping earlier, which `init` finds directly. On those short runs, a constant rate with an average was no better than
the decay. That does not pay for a second copy of the state, a second hash and a second model in each bundle. The served
weights remain those of the ledger's hash.

## Column dropout

At 0.2 against 0, it gained 112 on overfitting runs and 15 on short ones (float). Scaling the kept columns up, as
ordinary dropout does, was 14 to 37 worse.

## Active units

Lowest share of active units in the 6 x 2,048 model:

| Change | Batch, step | Share |
|---|---|---|
| Rate scaled by fan-in, rate 0.001 | 100, 400 | 55% |
| Plus ReLU variance in the upper layers | 256, 600 | 92% |
| Instead rate 0.0003 | 256, 600 | 92% |
| Both, rate 0.0005 | 4,096, 300 | 93% |

A small model needs about 0.006 to calibrate rare values in a few hundred steps, and at that rate a 256 x 128 model
kept 7% of its units after 10,000 steps of 100. So the default rate falls with the units and with the steps.

## Still open

Trees select columns, and this model does not. With 1,500 sparse columns it trails by 200, although an epsilon on the
first layer (`input_epsilon`) recovers up to 230. A dead zone on the first layer's weights gave +199 on Lending Club and -204 on HMEQ, and
at twice the width no unit survived.

## The reason for each rate and epsilon

- **Weights.** Adam moves all weights of a unit by about the rate, and in one direction if the inputs
  are non-negative. So the unit's sum moves with the fan-in, and a wide layer's units would become permanently inactive.
- **Embeddings.** Plain Adam moves a key with one record as fast as a key with a thousand. With this
  epsilon a key moves with the sum of its records' errors, so a rare key stays near its column's mean.
- **Offsets** settle at `step_scale` times the mean of Adam's ratio. For a level without an effect that mean
  is noise of about `deviation / 2^16`, so the threshold of 32, or 1/4, is two standard deviations.
- **`input_learning_rate`.** The first layer's inputs have both signs, so it loses no unit at several times the rate of the
  others. A job of few, large steps needs that rate there.
- **`input_epsilon`** does for rarely set numeric columns what epsilon does for rare keys.
