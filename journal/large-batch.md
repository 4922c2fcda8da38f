# Equal quality at 16 times the batch

## Problem

512 workers pay off only with large steps. The weekly job in 2,500 steps of 1,048,576 must stay within 0.05% of the held-out log loss of
its 40,000 steps of 65,536, with 85% of each layer's units active. One full run takes hundreds of core-hours, so the rule had to come from smaller jobs.

## Method

A trial keeps the step counts, the 1.3 epochs and the samples per key, and divides the batch, the records and the tables by a scale S. *Narrow* is
256 x 256 x 256 x 128, and *wide* is the weekly model's 2,048 x 2,048 x 2,048 x 512. The loss is on 3 million held-out records (wide: 1.5 million), against 40,000 steps at the
default rate 0.0005. "Active" is the lowest layer's share. Nearly equal settings differ by about 0.02%, so smaller differences are noise. Seed 1 unless stated.
`python -m benchmarks.large_batch` repeats the comparison for the chosen rule.

## The loss was not the obstacle

Narrow, S = 32, 2,500 steps, one rate for all layers:

| Rate | Other settings | Loss | Active |
|---|---|---|---|
| 0.002; 0.004; 0.008 | Warm-up 250, embedding rate 0.016 | +0.003%; -0.010%; +0.025% | 71%; 43%; 19% |
| 0.004 | Embedding rate 0.004; 0.064 | +0.003%; +0.009% | 44%; 43% |
| 0.004 | Warm-up 20, embedding rate 0.064 | +0.015% | 39% |
| 0.004 | Constant for 60% of the steps | +0.037% | 30% |
| 0.004 | Weight decay 0; 1 | -0.005%; +0.166% | 67%; 75% |
| 0.004 | An eighth of the rate for biases | +0.010% | 52% |

The first guess was that the embedding rate and the decay's shape would matter, and that the loss would be hard to reach. It is flat in all of
them, but every rate that reaches it turns units off. The first layer lost none: its inputs have both signs, so a unit's weights do not all move one way.

## A rate for the first layer

| Rate | First layer, increments: times the rate | Loss | Active |
|---|---|---|---|
| 0.001 | 1, 16 | +0.045% | 80% |
| 0.001 | 4, 8 | -0.053% | 79% |
| 0.001 | 8, 2 | +0.009% | 85% |
| 0.0007 | 8, 12 | -0.035% | 87% |
| 0.0005 | 8, 16; 16, 16; 32, 16 | -0.014%; -0.018%; +0.004% | 88%; 91%; 92% |
| 0.0005 | 16, 2 | +0.078% | 87% |
| 0.00025 | 32, 32 | +0.047% | 90% |

The first layer and the level tables' increments need about the same high rate, so one key, `input_learning_rate`, scales both. Scaling the
tables' offsets too was worse (+0.031% against -0.025% with seed 2; +0.026% against +0.013% at S = 4). At S = 4, a constant phase with a higher embedding rate gained nothing.
The betas, `input_epsilon` and the threshold of backward sampling were not varied.

## Transfer

| Model, S | Rate, input rate, weight decay | Loss | Active (reference) |
|---|---|---|---|
| Wide, 64 | 0.001, 0.004, 0.125; warm-up 125 | -0.075% | 82% (64%) |
| Wide, 64 | **0.00071, 0.004, 0.0625** | -0.070% | 89% |
| Narrow, 32, seed 2 | 0.0007, 0.0042, 0.125 | -0.025% | 86% (48%) |
| Narrow, 4 | 0.0007, 0.0042, 0.125 | +0.013% | 88% (55%) |
| Narrow, 4 | 0.0007, 0.0056, 0.06; warm-up 100 | +0.001% | 85% |
| Narrow, 4 | 0.002, 0.008, 0.06; warm-up 100 | -0.010% | 78% |
| Narrow, 1 (10 million records) | **0.000707, 0.004, 0.0625** | **+0.087%**, standard error 0.006 | 87% (63%) |
| 512 x 256 with the rates of `init`, 32 | 0.0014, 0.008, 0.25 | -0.103% | 97% (92%) |

The gap grows with the samples, because the small batch's noise matters less. From S = 32 and 4 the guess for S = 1 was +0.03%, and it was wrong: **the
narrow model misses the 0.05% at full scale.** The wide model was about 0.04% more favourable than the narrow one, but was not run at full scale here. The weight decay is halved because the first layer's decay
grows with its rate: without decay, a wide trial at S = 256 kept 90% of its units, and its neighbours 82 to 88%.

| Other factors | Loss | Active |
|---|---|---|
| 32, in 1,250 steps | Wide, 64: -0.015%. Narrow, 32: -0.009% to +0.082%. Narrow, 4: **+0.067%** | 85 to 91% |
| 4, in 10,000 steps (seed 2) | -0.040% | **68%** |

So batch 2,097,152 does not reach equal quality, and `--target-workers` takes the whole factor or none. The exponents of the rule only
interpolate between the job and this one point.

## The real job

The narrow miss at S = 1 arrived minutes before the only affordable run. At full scale higher rates had helped, and active units had a margin. So the rule went from the bold
row above to 0.001, 0.008, an embedding rate of 0.016 and a decay of 0.0312, without a finished trial of those values.

The weekly job then lost **0.062%** (standard error 0.005) against its reference, with 95% of the units active where the reference has 66%. The guess from the trials had been about 0.05%
for the old rates, so the wide model's advantage of 0.04% at S = 64 probably shrinks with the scale. Ten points of active units are unused, so the next trial should raise the
hidden layers' rate to 0.0014 or 0.002. Otherwise 3,000 steps would cost a fifth more time.

The reference took 2 h 11 min on 16 machines of 8 cores. It started on 38c67b3 and was upgraded twice in mid-run.

## The small batch's own trials

Narrow, S = 32, 40,000 steps. It had nine trials, and the large batch about 25 at this scale.

| Rate | Other settings | Loss | Active |
|---|---|---|---|
| 0.000125; 0.00025; 0.0005; 0.001 | | +0.149%; +0.037%; 0; -0.017% | 86%; 82%; 45%; 23% |
| 0.002 | | +0.068% | 12% |
| 0.0007 | Warm-up 2,000, embedding rate 0.004 | -0.003% | 35% |
| 0.0005; 0.00025; 0.000125 | Warm-up 2,000, input rate 0.001 | -0.047%; -0.065%; **-0.075%** | 51%; 76%; **91%** |

So the new key helps the small batch too. At S = 4, the last setting is 0.040% better than the default with 87% active, and the rate 0.001 is 0.042% better
with 34%. Against a small batch that is tuned like the large one, each gap above is about 0.04 to 0.07% larger.

## The rule that resulted

The batch grows by a factor F, and the number of samples stays. F is the largest up to 32 that leaves at least 1,250 steps and a
batch of at most 2,097,152. It is 1 for up to 8 cores, and where the estimated gain is below 1.2x.

A job with a larger batch has numerics version 3 and uses Muon; a job of version 2 also gets forward sampling where that pays.

| Key | Changes by | Weekly job | On 512 cores |
|---|---|---|---|
| `steps` | `1 / F` | 40,000 | 1,250 |
| `global_batch_size` | `F` | 65,536 | 2,097,152 |
| `optimizer.embedding_learning_rate` | `F^(1/4)` | 0.008 | 0.019 |
| The other rates | `F^(1/2)`; those of AdamW are replaced by Muon's defaults | | |
| `optimizer.warmup_steps` | At least a tenth of the steps | 20 | 125 |
| `data.block_size` | At least 1/8,192 of the batch | 16 | 256 |
