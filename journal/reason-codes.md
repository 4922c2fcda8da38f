# Reason codes

## Problem

A lender who declines an application must state the principal reasons. They have to be the same on every machine and
for every batch, like the probability, and must come from the bundle alone, which holds no records.

## Method

| Option | Forward passes per row | Verdict |
|---|---|---|
| Replace one column at a time (occlusion) | C + 1 | Not built. The values do not add up, and two columns that each suffice both get none |
| Integrated gradients | 20 to 50, with backward passes | Not built. The integer network has no gradient for a key, and float sums would differ between machines |
| Shapley values, all coalitions | 2^C | Up to 7 columns |
| Shapley values, 4 fixed permutations and their reverses | 8 (C + 1) | Above 7 columns |

Shapley values need only the integer forward pass, so one implementation serves both numerics versions and is
bit-exact. The permutations come from SHA-256, not from a library's generator. Other counts than 4 pairs were not measured.

`python -m benchmarks.model_use reasons DIRECTORY` compares with Captum 0.9.0 on 200 rows of a trained 64 x 32 network,
with the same forward function and baseline. Times are from a busy host.

| Columns | Captum | Mean and largest error, log odds | Same first reason | Shared among four | CPU per row |
|---|---|---|---|---|---|
| 6 | `ShapleyValues` | 5.7e-9, 4.8e-8 | 100% | 100% | 18 us |
| 51 | `ShapleyValueSampling`, 1,000 permutations | 0.0057, 0.12 | 96% | 97% | 174 us |

A row's largest value averages 0.44 and 0.54. A million rows of 51 columns thus take about three core-minutes.

## Baseline

- Missing values as the baseline would make every present value a reason, and a model may never have seen one.
- A sample of training records is the usual choice, but a bundle must not hold records.
- The median and the most frequent key can be read from the manifest and the vocabulary order. Chosen.

The first idea was the level nearest to 0. For a count that is 60% zero and 15% one, that is the level of one, so a
first delinquency could never be a reason. The manifest has no counts, but each level is the middle of its ranks, so
the boundaries can be rebuilt from one end. Format 2 spreads the tails, which makes this an estimate; it is the true
median in the tested distributions. Storing the median would have changed the dataset hash, and left format 1 without one.

## The baseline ignored missing values

A test from outside found bankruptcy named for 0 of 1,219 bankrupt applicants. The column held `Y` or nothing, so its most
frequent key, and thus the baseline, was `Y`. The same held for an amount that only adverse events have. Our own tests had compared
the values with Shapley's formula, and never with a planted cause.

| Option | Verdict |
|---|---|
| Count the missing value as a key, from `distributions.json` (journal/drift.md) | Chosen, but not enough: a cause that 55% of the applicants have is then the baseline, and never named |
| A background of several rows drawn from the histograms | Not built. Eight rows, one for each permutation, hold a key of 5% zero times or once; more rows multiply the cost |
| The value whose effect is the nearest below the average | Not built. If 5% have a protective key, the other 95% get its whole effect instead of a twentieth |
| Subtract each column's mean effect at the baseline | Chosen. For an additive model this is the Shapley value against the whole population. It costs at most 256 forward passes a column, once |

A mean below 1/8 in log odds is not subtracted. Otherwise a flag with a learned effect of -0.05 could be named for applicants who do not have it.

A bundle without histograms cannot say what was typical. Its optimizer moments could hint at it, and the dataset might be at its
recorded path, but then two machines could give two notices. The model decides instead: the missing value is the baseline where it is clearly safer.

tests/audit/test_planted_reasons.py plants 12 kinds of cause, in models of 7 and of 30 columns. Each is the first reason for at least 190 of 200
applicants; without histograms, so are the 10 that a minority has. Against Captum with the new baseline, 6 columns are still exact, and of 51
the first reason is the same in 94.5% of the rows.

## An incremental first layer

Reasons cost 416 forward passes a row. They had to become three times faster without changing, which rules out fewer permutations and any approximation.
Consecutive coalitions differ in one column, and the sums of layer 0 are exact integers. So each column's part is computed once a row, and a coalition costs one vector addition.
A permutation and its reverse are one walk: the columns join, and leave in the same order. Up to 7 columns, a Gray code gives the walk. A column that equals the baseline costs no pass.

Microseconds a row for 51 columns on three threads, in one run each. The reasons were identical.

| Hidden layers | d4ffc713 | Incremental | Gain |
|---|---|---|---|
| 256 | 93 | 14 | 6.6x |
| 256, 128 | 111 | 30 | 3.7x |
| 512, 256 | 185 | 79 | 2.3x |
| 1024, 1024 | 603 | 408 | 1.5x |
| 2048, 2048, 2048, 512 | 3,833 | 2,951 | 1.3x |

The target is missed for wide networks, in which the later layers have nearly all products.

## The limit for the weekly network

A row of 51 columns has 409 hybrids, and each costs 9.4 million products after layer 0: 3.9 billion. At 128 products a cycle and 4 GHz that is 7.5 ms of one core, and `predict_reasons` takes 7.9 to 8.8 ms
(d4ffc713: 9.1 to 10.7 ms; processor time on a busy host). Three times faster thus means skipping two thirds of the products, without changing a bit. These shares are of 30 rows, on the weekly hidden
layers after 400 steps of 2,048:

| Inputs of layer | 1 | 2 | 3 |
|---|---|---|---|
| Not zero | 46% | 45% | 47% |
| Different from the previous hybrid's | 32% | 31% | 32% |
| Not zero in any hybrid of the row | 99% | 93% | 84% |

| Option | Verdict |
|---|---|
| Multiply only the differences of consecutive hybrids | Not built. A perfect kernel would reach 3.1x. The [sparse GEMM](sparse-gemm.md) pays for the union of two rows, at 1.2 times the price: about 65% of the dense cost, which the activations' zeros already give. Differences also have 9 bits |
| Drop the units that a row never activates | Not built. There are almost none |
| Fewer permutations, or stopping once four columns lead | Rejected. The reasons would change for some applicants |

A second look used 200 steps of the weekly job's settings on `benchmarks.wide_loans`. A row had 372 hybrids that differ from the one before. The shares were again 45 to 49% non-zero and 29 to 36% different; 11 to 15% differed by more than 1.

| Option | Verdict |
|---|---|
| Differences in the sparse GEMM's pairs | Not built. Two differences cover 42 to 48% of the inputs, and two hybrids themselves only 47 to 51% |
| Differences with one row in a lane | Not built. At 1.63 for a step, 0.53 of the dense cost, against 0.58 now |
| Table lookups for the differences of -1, 0 and 1 | Not built. By count of instructions about 0.5 of the dense cost, and 0.2 for the larger differences |
| Blocks of 192, 224, 256 or 416 hybrids instead of 205 | No gain: 16.0 to 16.3 µs a hybrid against 16.2, each the best of 25 runs |
| Computing the empty and the full coalition once | Not built. It saves 7 of 372 passes |

So the same reasons cannot be three times faster on this network. Reasons are needed only for declined applications, and `--scheduler` spreads them over machines.

## The method that resulted

- **Method.** Columns are ranked by their Shapley value for the logit (baseline SHAP): the mean change of the
  logit when the column's value replaces the baseline's, over the orders in which all columns can do so. Ties go to numeric
  columns, then by name.
- **Baseline.** It is the typical applicant of training: the median of each numeric column and the most frequent key of each
  categorical one, or the missing value where that is the majority or the most frequent key. It comes from the stored histograms, so no records are needed.
- **Average.** The typical value may itself be adverse, as when most applicants rent. So if training's values of a column change the baseline's log odds by
  1/8 or more on average, that mean is subtracted from the column's Shapley value. A reason is then a value that is riskier than the average applicant's.
- **Accuracy.** Up to 7 columns, the values are exact. With more, they are the mean over 4 fixed orders and their
  reverses, which is exact unless three or more columns interact. Columns of nearly equal effect may then swap ranks.
- **Cost.** A row takes at most 8 × columns + 1 passes through the layers after the first, or 128 with 7 columns.
