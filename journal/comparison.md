# Comparing two models

## Problem

A weekly model replaces the champion only if it is no worse. Two separate AUCs cannot say that: most of their sampling error is shared, and
`evaluate` must stay in bounded memory and give the same figures on every run.

| Option | Verdict |
|---|---|
| Bootstrap over rows | Not built. It needs all rows or 1,000 histograms for each segment, and a random stream |
| Two separate histograms | Not built. They lose the pairing |
| A sparse histogram of (label, score, other score), with linearized variances | Chosen. Logits take 6,145 values, so it is exact and independent of the chunks |

For the AUC, the linearization is DeLong's method. The KS statistic is linearized at each model's own best threshold. Weights enter as sampling weights, by their squares.

Coverage of the 95% intervals in 2,000 trials with the generator of tests/audit/test_comparison.py, against the difference on 3 million rows:

| Rows | AUC | Log loss | Brier score | KS statistic |
|---|---|---|---|---|
| 200 | 95.0% | 95.4% | 95.0% | 97.6% |
| 2,000 | 94.7% | 94.4% | 94.8% | 97.2% |
| 2,000, with weights | 94.3% | 95.1% | 94.6% | 96.6% |

## The training window

The manifest's ranges looked sufficient, but `--preprocessing` copies them from the first week. So `prepare` measures each dataset's own. The lineage hid every
partition's value, because it is a key. It now keeps one if both its name and its value are those of a period, and the name is not that of a birth date.

## Coverage of the intervals

The intervals are paired, and use the normal approximation: DeLong's variance for the AUC, and that of the rows' differences for the others.
In simulations of 200 to 2,000 rows they covered the true difference in 94% to 95% of the trials, and 97% for the KS statistic. They assume independent rows, so
several rows of one borrower make them too narrow. They do not cover the variation between training seeds, and of 20 segments about one excludes 0 by chance.
