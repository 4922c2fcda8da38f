# How `init` chooses a job

## Problem

The unedited job must match tuned LightGBM on data that we have not seen.

## One rule by size is not enough

We ran 44 random settings on 12 datasets. The best single setting trailed LightGBM's validation AUC by 0.0112 on
average, and the best setting for each dataset by 0.0019. HMEQ and Caravan both have about 6,000 rows. HMEQ wants a weight
decay of 0.3 and loses 0.05 at 8; Caravan wants 8 and loses 0.06 at 0.3. The difference is the label's noise, which no size shows.

So below 500,000 records `init` cross-validates. The trials use the integer trainer, so the result is the same everywhere.

| Question | Options | Choice |
|---|---|---|
| Criterion | Log loss chose a model 0.0105 below the best AUC on HMEQ. AUC alone ignores calibration. | `log loss * (1 - AUC)` |
| Search | A fixed list of 20, or one setting at a time | One at a time: HMEQ ends five moves from the start |
| Small gains | Accepting any gain took 3,750 steps instead of 1,500 for 0.08% | At least 0.2% |
| Budget | Seconds would make the file depend on the machine | Estimated products |
| Folds | Always five | Fewer once 1,500 records of the rarer class are held out |

## Large datasets

On 750,000 synthetic records, 1, 2, 4 and 9 epochs gave .8480, .8501, .8488 and .8268, as rare keys were memorized. A
quarter of the embedding rate gave .8513 at 4 epochs. Widths, dropout and four channels changed at most .001.

The first rule took 14 to 19 s in `train` on an idle machine, although its arithmetic took 3.5 s. We had timed the
trainer on records in memory. Single records cost 4.1 ms a step in page hashes, against 0.8 ms in blocks of 8, and 1,582 steps
paid the cluster's fixed cost. Four times the batch has the same AUC (.8515).

## What the test rows saw

Settings were chosen on training rows. After the first run on test rows, two things changed: the move that sets `input_epsilon`, by
cross-validation on the two datasets that trailed most (test AUC: grants .9474 to .9508, Caravan .7335 to .7231), and the
batch of large datasets, for speed. docs/reference/model-quality.md marks the datasets that took no part in any choice.

## The search that resulted

The batch, the steps and the layers follow from the number of records and columns. A small dataset also needs
the right regularization, which depends on how noisy its label is. So below 500,000 records, `init`
cross-validates up to 20 settings on the dataset's own records, changing one at a time. It keeps a change
that lowers `log loss * (1 - AUC)`. That takes up to about 90 s of one core; wide or long trials count as several.
With more than 32 columns it runs up to 30 trials, in about 140 s, and they also select columns. With more than 100 it does so for any number of
records, up to 1 GiB at one byte for each numeric value and four for each key. At last it trains
the chosen job once, and takes the next best trial if that job's AUC on its own records is 0.02 below the validation AUC.

A network fits noise in every useless column, so among hundreds of weak ones a selection gains 0.01 AUC or more on a small dataset.
`init` ranks the columns by their gain in 60 small boosted trees, and its trials choose how many to keep. Each fold ranks without its validation
records. The trials start from 16 columns, and keep all columns only if that gains more than the noise of their scores. From 500,000 records on, a dataset of at most 100
columns needs `--trials N`. Above 1 GiB there are no trials: run `init` on a sample of nearly that size, and copy its `columns` into the large job.
