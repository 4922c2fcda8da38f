# Scoring several targets

## Problem

Numerics 3 trained a target matrix, but `predict` neither scored nor refused one. Each reader of a model assumed one probability a row and one binary label.

## Incidences that add up

| Option | Verdict |
|---|---|
| One sigmoid for each event's incidence at each horizon | Not built. Nothing keeps them in order, and sorting afterwards hides a bad fit |
| Independent cause-specific hazards, divided by their sum if it passes 1 | Not built. The repair changes calibrated values, and needs a case of its own in every export |
| A chain: each hazard is conditional on no earlier one ([hazard-targets](hazard-targets.md)) | Chosen. Any logits give a valid distribution |

A `cumprod` in floats can still end one bit above 1, and a product of two 40-bit probabilities does not fit an int64. So the survivors are an integer in a float64, and each hazard moves
`rint(survivors * hazard)` of them to its event. That is at most the survivors, every sum is exact, and the one inexact operation is defined by IEEE 754. The ONNX graph does the same with 24 bits.

## Metrics of a censored incidence

The first version took the outcomes from the target matrix, by interval. That failed once `prepare` masked censored records at random, at rates of each target: the estimate then depended on the
order of the rows, and was no longer that of Aalen and Johansen. `evaluate` now parses the duration and event columns itself. Validation and the report's training sample have only the matrix, and keep the first version.

| Option | Verdict |
|---|---|
| The metrics of each masked hazard | Not built. They describe a conditional probability that `predict` does not write, and `--against-column` has an incidence |
| Drop the censored rows | Not built. It keeps their events and drops their survivors, so every rate is too high |
| Weight each row by the inverse probability of being uncensored at its own time | The weights are known only after the last row, so a task would keep counts for each of 64 segments of each interval |
| Count by interval of the event, and scale each class to its Aalen-Johansen share at the end | Chosen. One pass, integer counts, and the observed rate equals lifelines' to 1e-9 |

On 60,000 simulated loans with censoring in every month, the AUC is within 0.01, and the Brier score within 3%, of those of the uncensored outcomes (tests/scoring/test_target_metrics.py).
The counts grow with the square of the horizon count. The confidence intervals treat the weights as known.

lifelines breaks ties at random, which puts half of a month's events after that month's censoring. The comparison therefore censors half a month later.

An incidence takes any value, so the histogram rounds it to the model's 6,145 logits. A table indexed by the leading bits of the odds does so without a logarithm, whose last bit differs between machines.
Reason codes use the same table, so they explain the incidence that is written, and not the hazard of its last interval.

## Fractions

A histogram cannot hold the squared error, and cells for each value and pair of scores would be as many as the rows. Float sums would depend on the tasks. So each row's terms are cut into three integers,
which are summed. The paired interval follows from five such sums.

## Smaller decisions

- Reasons are written for every target, without an option to choose one. All outputs come from the same forward passes.
- `--require 'auc>=0.8'` without a name applies to each target with that metric. An overall AUC would let a good target hide a bad one.
- `--step best` follows the summed log loss, which training minimizes. A target that few rows have counts little in it.

## One model against nine

With the job of `init`, every AUC was within 0.002 of that target's own LightGBM model, but the squared error of loss given default was 2.1% higher at 200,000 rows, and 1.3% at 600,000.
Only 7% of the rows have it, and a region's four embedding values had to carry three independent effects. The mean incidence of default was also 5 to 7% too low. The first guess, dropout, explained little of either.

| Change at 200,000 rows | Squared error above LightGBM's | Mean prediction of default in 12 months, relative to the test rows |
|---|---|---|
| None | 2.1% | |
| No dropout | 1.6% | 0.961 |
| Three times the steps | 1.3% | 1.015 |
| That, with dropout 0.05 | 0.9% | 1.018 |
| That, with embeddings of 8 | 0.5% | 1.026 |
| Instead, a second layer | 1.6% | 1.026 |
| Instead, weight decay 0.15 | 2.8% | 1.022 |

As a fixed default, the best row would cost 40,000 records 0.003 AUC in one label. So it is one move of the search: 2.5 times the steps, twice the embeddings and a quarter of the dropout.
The search first rejected it, because its pooled score gained just under the required 0.2%. That limit now shrinks with the root of the target count, as the noise of a mean does.
From 500,000 records there are no trials. There, embeddings of 8 gave 0.9%, and wider level tables 1.2%. The margin is thin, and comes from one synthetic table.

## The trials of `init` with several targets

The trials minimize the summed log loss times one minus the mean AUC. In that mean, a target counts by the square root of its rarer class's size, and a fraction is split at its mean.
Column selection adds the gains of up to 16 targets. Sampling keeps a record with the highest probability that any of its targets needs, and always keeps one with a fraction. So a fraction that most records have turns forward sampling off.
