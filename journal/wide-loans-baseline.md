# A baseline for the week's model

## Problem

The weekly model's AUC on `benchmarks.wide_loans` means nothing alone. LightGBM cannot hold 2 billion rows here, and a LightGBM on few rows, or with millions of keys as plain categories, would be too easy to beat.

## Method

`benchmarks.wide_loans_peer` generates the rows in memory. Its held-out rows were compared with a written `held-out.parquet` of a table of 2 billion rows, in every feature and label.
The generator has the true log-odds, which give **AUC 0.84819 and log loss 0.10419**. No model can expect more, and none can reach it, since 5% of some columns are missing and many keys are too rare to learn.

Eight settings were chosen by hand and fitted to 2 million rows, each with half of the columns in a tree. Further rows stopped the fits and chose among them; the held-out rows chose nothing.

| Keys | Leaves, rate, L2 | Rounds | Log loss of the stopping rows | Held-out AUC |
|---|---|---|---|---|
| Categories, the 20,000 most frequent of each column; `cat_smooth` 100 | 16, 0.1, 100 | 308 | 0.11004 | 0.82439 |
| The same, `cat_smooth` 1,000 | 16, 0.1, 100 | 397 | 0.10958 | 0.82751 |
| Out-of-fold default rates | 8, 0.1, 100 | 873 | 0.10888 | 0.83074 |
| **The same** | **16, 0.1, 1,000** | 861 | **0.10884** | 0.83074 |
| The same | 31, 0.1, 100 | 395 | 0.10910 | 0.82954 |
| The same | 63, 0.1, 1,000 | 534 | 0.10917 | Not scored in time |
| The same, with GOSS | 8, 0.2, 1,000 | 410 | 0.10905 | 0.82967 |
| The same, with `extra_trees` | 8, 0.2, 1,000 | 872 | 0.10895 | 0.83011 |

Rates beat categories by 0.003, and the other settings differ by 0.001. These fits shrank a rate with 15 defaults, and the large one with 20.

## More rows

Rows matter most, because they teach the rare keys. A round costs about 0.1 µs a row, so all of 200 million rows would have taken five processor hours. But 97% of the rows have no default.
Keeping 6% of those, and adding log(0.06) to the logits, left 17.6 million rows.

With 16 leaves and a rate of 0.15, that fit stopped by itself after 885 rounds, in 611 s and 27 processor minutes: **AUC 0.84039, log loss 0.10600**.
It closes 55% of the gap between 2 million rows and the true probabilities. More rows would close more, so this is a lower bound on LightGBM. The limit was the 2.6 cores that it got on a shared host; it needed about 5 GB during the fit.

## What failed

A search with eight OpenMP threads got 1.2 cores on the busy host, since each barrier waits for a descheduled thread. Eight one-thread fits got 7 cores. The generator also needed processes: with threads it used under two cores.
