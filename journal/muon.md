# Muon in 16 bits, against a tuned AdamW

## Problem

Ten minutes allow the weekly job about 1,250 steps. With AdamW, even 2,500 steps [missed equal quality](large-batch.md), and every rate that was high enough turned
units off. In float, tile-wise Muon had led by 0.07 to 0.1%. It had to be exact on every back end, bounded by proof, and cheap, because each holder repeats it inside the step.

## The arithmetic

**The usual coefficients cannot be proved.** With 3.4445, -4.775 and 2.0315, a singular value reaches 1.202. Rounding errors of one sign in a 256 x 256 tile can add 0.075, and
from 1.277 the polynomial diverges. Q15 operands would add 0.065, which also diverges. Saturation would have been silent. Written as `2x((x^2 - 19/16)^2 + 19/64)`, the peak is 1.188 and the
bound 1.265 is inductive. The slope at 0 falls only from 3.44 to 3.41. This form also needs no scaled addition of matrices: an iteration is three products with a shift, and two additions to a diagonal.

**The momentum is a 32-bit floating-point word of raw totals.** In AdamW's scale, a hidden gradient at batch 2,097,152 is estimated at 200 units, and at 3 with the six bits of headroom
that multiplied sample weights suggest. Truncation would then dominate the weak directions, which Muon amplifies 460 times. For the same reason AdamW's headroom now falls with the batch.
The momentum is truncated toward zero: a residue that stalls would become a full step.

**A weight at its bound is left out** of its tile. Under monotonic constraints or a column selection, its gradient never vanishes, and would enter the step of every other weight. That follows from
reasoning; no trial ran without it, and Muon's quality under constraints was not measured.

## Speed

The 16-bit tile is the 8-bit one with another instruction. Two of the three products are symmetric, so only 36 of their 64 blocks are computed: 178M products a chunk instead of 252M.
On one reserved core of a busy Zen 5 host, in three runs:

| For one chunk | ms |
|---|---|
| The bare tiles on operands in L1, the roofline | 0.81, 0.81, 0.85 |
| The five iterations | 0.84, 0.86, 0.90 |
| The whole update | 0.94, 1.07, 0.98 |
| The same with `avx2`; `portable` (one run each) | 2.3; 2.2 |
| AdamW (one run) | 0.065 |

That is 15 ns a weight, or the products of about 5,000 forward passes. So Muon is the default from a batch of 16,384 on, and in every job of `--target-workers`, where the holders share that work.
The threshold comes from this ratio, not from a sweep.

## Equal tuning

Losses are in % above the Bayes loss, as expectations over the true probabilities. On this scale the weekly job's reference is at 0.212. A scale S divides the batch, the records and the tables.
`benchmarks.optimizer_search` gave each algorithm three rounds of 16 trials: S = 256, layers of 256, 256 and 128, 1,250 steps, seed 1, no pilot.

| Round | Muon: center, best | AdamW: center, best |
|---|---|---|
| 1 | 1.380, 1.348 | 1.544, 1.515 |
| 2 | 1.384, **1.318** | 1.452, 1.421 |
| 3 | 1.396, 1.350 | 1.402, **1.402** |

Neighbouring trials differ by about 0.03, so taking every key's best value at once made Muon's center worse. The tuned AdamW has `learning_rate` 0.003, input and hidden rates of 0.004, a level rate of 0.008,
an embedding rate of 0.016 and 50 warm-up steps. Its beta1 is 7/8: the 15/16 of the float trials lost in all three rounds.

On three seeds at S = 64, with the pilot in version 3. Rates are `learning_rate`, then those of the input layer and level tables; Muon's hidden rate is 0.008.

| Job | Rates | Decay | Loss | Lowest active share | Lowest decile, predicted over true |
|---|---|---|---|---|---|
| Version 2, 2,500 steps | Its rule | 0.031 | 0.930, 0.945, 0.932 | 88% | 1.07, 1.04, 1.05 |
| AdamW | Tuned | 0.125 | 0.936, 0.943, 0.918 | 81% | 1.01, 0.97, 0.98 |
| **Muon** | **0.001, 0.016** | **0.125** | 0.869, 0.859, 0.812 | 98% | 1.17, 1.09, 1.11 |
| Muon | 0.001, 0.016 | 0.031 | 0.874, 0.885, 0.849 | 95% | 1.11, 1.05, 1.02 |
| Muon | 0.002, 0.008 | 0.125 | 0.847, 0.860, 0.809 | 95% | 1.14, 1.10, 1.09 |
| Muon | 0.002, 0.008 | 0.031 | 0.839, 0.876, 0.826 | 98% | 1.11, 1.05, 1.02 |
| Muon | 0.004, 0.008 | 0.063 | 0.862, 0.899, 0.854 | 98% | 1.11, 1.04, 1.05 |
| Muon | 0.004, 0.008 | 0.031 | 0.861, 0.909, 0.855 | 98% | 1.07, 1.02, 1.02 |
| Muon | 0.008, 0.008 | 0.125 | 0.864, 0.913, 0.841 | 95% | 1.11, 1.07, 1.08 |

The first guess was that a slow output layer overpredicts the lowest risks. The weight decay matters more.

## The weekly width

Muon on layers of 2,048, 2,048, 2,048 and 512, seed 1. The shares are those of the last layer.

| S | Rates: base, input, hidden | Decay | Loss | Active | Saturated | Lowest decile |
|---|---|---|---|---|---|---|
| 256 | 0.001, 0.016, 0.016 | 0.125 | 1.288 | 95% | 0.29% | 0.93 |
| 256 | 0.001, 0.016, 0.016 | 0.5 | 1.352 | 72% | 0.004% | 1.02 |
| 256 | 0.001, 0.016, 0.004 | 0.125 | 1.283 | 97% | 0.001% | 0.97 |
| 256 | 0.001, 0.004, 0.004 | 0.5 | 1.249 | 92% | 0 | 1.06 |
| 96, pilot | **0.001, 0.016, 0.008** | **0.125** | 0.890 | 96% | 0.004% | 1.01 |
| 96, pilot | 0.002, 0.008, 0.008 | 0.063 | 0.826 | 94% | 0.001% | 0.99 |

The hidden rate causes the saturation, and halving it cost nothing. The wide model does not overpredict the lowest decile at a decay of 0.125, so that stayed the default. The last row is the next
one to try at full scale. It did not become the default because at full scale higher rates [had helped before](large-batch.md#the-real-job).

## Full size

The bold settings ran once at full size, on the final seed, with no earlier look at it: 1,250 steps of 2,097,152 took 91 minutes on eight cores of one host, unchecked. The held-out log loss was 0.107330,
which is 0.003% above the reference and 0.059% below version 2's large batch, in half its steps. At least 99.9% of each layer's units were active, and none saturated. The lowest decile came to 1.03,
so the overprediction of narrow models did not appear. The last row above remains untried at this size.

## What did not run

- `benchmarks.float_weekly` was to choose the rates at full size, but no GPU was available. Its CUDA path has never run.
- The search was first started at S = 32 in 32 processes, with a timeout of 400 s a round. All rounds timed out, and printed nothing because results came only at the end. One such trial takes about 100 s
  on the development host; the cause of the difference is unknown.

## `init`

Below a batch of 16,384, `init` keeps AdamW and version 2's rates. With `--trials 0`, test AUC and log loss on HMEQ and the credit cards were equal to five places, with and without constraints (two splits).
With log-normal sample weights the AUC went from 0.9300 to 0.9302, and from 0.7809 to 0.7805 (five splits). Version 3 has range for such weights, so `init` no longer trains a job in search of an overflow.

A job of about the size that `init` writes for 10 million records (S = 180, 640 steps, layers of 256 and 128), on three seeds. Each took 13 to 15 s of processor time.

| Algorithm | Decay | Loss | Lowest active share | Lowest decile |
|---|---|---|---|---|
| AdamW, as in version 2 | 0.25 | 1.453, 1.498, 1.443 | 60% | 0.93, 0.91, 0.99 |
| Muon | 0.25 | 1.268, 1.405, 1.373 | 98% | 1.14, 1.14, 1.17 |
| Muon | 0.125 | 1.246, 1.373, 1.333 | 99% | 1.09, 1.07, 1.10 |
| **Muon** | **0.031** | 1.258, 1.345, 1.307 | 99% | 1.05, 1.04, 1.07 |

### That comparison flattered Muon

An independent check repeated it with the embedding size of 4 and the rates that `init` really writes for 11 million records, in each version. There the job above was *worse* than version 2:

| Job | Rates: base, input, hidden, embedding | Decay | Loss, 10 seeds | Error of the deciles | With six constraints, 5 seeds: loss, error |
|---|---|---|---|---|---|
| Version 2 | 0.016, 0.016, 0.016, 0.064 | 0.25 | 2.136 | 4.1% | 2.899, 3.8% |
| Muon, as above | 0.001, 0.016, 0.008, 0.032 | 0.031 | 2.220 | 3.8% | 2.914, 5.5% |
| **Muon** | **0.016, 0.016, 0.008, 0.064** | **0.0078** | 2.051 | 3.3% | 2.784, 2.7% |

Muon's default base rate is a sixteenth of AdamW's, but it drives the tensors that keep AdamW: the biases, the offsets and the output layer. In 684 steps they are undertrained. Each change alone, on seed 1
without and with constraints, from losses of 1.876 and 2.199 and lowest deciles of 1.13 and 1.19:

| Change | Loss | Lowest decile |
|---|---|---|
| Base rate 0.016 | 1.784, 2.121 | 1.12, 1.06 |
| Embedding rate 0.1 | 1.762, 2.097 | 1.08, 1.18 |
| Decay 0 | 1.860, 2.174 | 1.08, 1.16 |
| Hidden rate 0.032; 0.002 | 1.821, 2.172; 1.926, 2.271 | 1.11, 1.09; 1.12, 1.14 |
| Input rate 0.064; 0.004 | 1.836, 2.227; 2.052, 2.467 | 1.14, 1.14; 1.11, 1.19 |
| AdamW in layer 0 | 1.907, 2.270 | 1.17, 1.12 |
| No backward sampling | 1.807, 2.126 | 1.09, 1.18 |

Raising all rates at once was too much (2.004 and 2.268). An embedding rate of 0.128 gained another 0.02, but version 2's rate is the one that real tables chose.

The first plan was version 2's base rate at every size. It gained nothing at 100 million records (1.062 against 1.047, two seeds). With the rates that it gives after `--target-workers`, which also lowered the embedding rate, it lost 0.02 on each of six seeds at S = 64.
So only the jobs of width 256, below 50 million records, have it.

**The lowest decile has two causes.** Decay is one: at S = 64, seeds 1 to 3 have 1.17, 1.09 and 1.11 at 0.125, 1.09, 1.04 and 1.02 at 0.031, and 1.08, 1.04 and 1.01 at 0 (the last two with 125 warm-up steps). The rest follows the seed,
also in version 2, which has 0.98 to 1.21 over ten seeds. Three seeds cannot rank two jobs by that one number. Its mean distance from 1 is 0.036 against version 2's 0.038 at S = 64, and 0.076 against 0.069 at 11 million records.

The default of a job file stays at 0.125, since the weekly width is calibrated there. A base rate of 0.002, input and level rates of 0.008 and a decay of 0.0078 gave 0.918 against 0.934 on six seeds at S = 64,
with lowest deciles of 0.98 to 1.06. That is the next setting to try at full scale.

## Calibration over further seeds and sizes

The tuned AdamW has `learning_rate = 0.003`, input and hidden rates of 0.004, a level rate of 0.008, an embedding rate of 0.016 and 50 warm-up steps.

The lowest decile varies more with the seed than with the version. The next figures are means over the seeds, which also draw the true model. An error is the root mean square of the ratios' distances from 1.
The jobs with a record count have the sizes and rates of `init` in each version, and no pilot. They ran on the synthetic source with keys of 50, 1,000 and 100,000 values, and `benchmarks.held_out_quality` scored 500,000 records.
Version 3's settings for 11 million records were chosen on 3 of these 15 runs.

| Job | Seeds | Version | Log loss above the Bayes loss | Lowest decile | Error of the deciles | Error of rare values |
|---|---|---|---|---|---|---|
| 1/64 of the weekly job, `weight_decay = 0.03125` | 6 | 2 | 1.00% | 0.99 to 1.07 | 2.1% | 2.1% |
| | | 3, with 125 warm-up steps | 0.93% | 1.01 to 1.09 | 1.7% | 2.1% |
| 11 million records | 10 | 2 | 2.14% | 0.98 to 1.21 | 4.1% | 2.1% |
| | | 3 | 2.05% | 1.01 to 1.13 | 3.3% | 1.4% |
| The same with six monotonic constraints | 5 | 2 | 2.90% | 1.00 to 1.20 | 3.8% | 2.3% |
| | | 3 | 2.78% | 1.01 to 1.10 | 2.7% | 1.7% |
| 100 million records | 2 | 2 | 1.10% | 1.05 to 1.17 | 4.1% | 1.6% |
| | | 3 | 1.05% | 1.04 to 1.11 | 2.9% | 1.3% |
