# Selecting among many weak columns

## Problem

`init`'s job trailed tuned LightGBM by 0.02 to 0.03 AUC on `ad_data` (130 columns), `Caravan` (85) and `grants_other` (1,502).
The aim was 0.005 on each. The first search missed it on all three: `grants_other` went from -0.0202 to -0.0055, and the other two did not change.
The [second search](#the-second-search) meets it in the mean of repeated splits, narrowly on two tables, and not on every single split.

## Options

| Option | Outcome |
|---|---|
| A gate or a group penalty in training | Not built. It needs a reduction across chunks, or a new tensor in every export. |
| Drop columns from the records | Not built. Training would be faster, but every reader, scorer and export would change. |
| Keep the first-layer weights of omitted columns at zero | Chosen. The bounds of the monotonic constraints already do it. |

The first layer's `fan_in` counts only the selected inputs. So a trial can drop the other columns from its records, and still has the
formats, the variance and the rates of the real job. On `grants_other` a fit on 32 columns takes a fourteenth of the processor time of one on all.

## Ranking

Test AUC at the best of three fixed settings and three counts, in a float prototype. Means of five splits for the first two tables, and of two for the
others. The best of nine is optimistic, which misled us about `ad_data`.

| Ranking | `ad_data` | `Caravan` | `grants_other` | `sparse` | `diffuse` (up to 32) |
|---|---|---|---|---|---|
| All columns | .859 | .757 | .954 | .674 | .804 |
| Best split of each column alone | .879 | .753 | .963 | .768 | .795 |
| Boosted stumps | .881 | .755 | .964 | .765 | .800 |
| Boosted trees of depth 3 | .885 | .756 | .966 | .769 | .788 |

In the integer version, five shapes of trees differed by at most 0.006 on average. 60 trees of depth 3 at a rate of 0.1 were best on
two tables of three. A key is ranked through its mean residual in other folds, so a column of unique keys gains nothing.

## The first search

These runs call `init`'s search in one process, with bins from all rows, and rank with 100 trees of depth 2. They are means of five splits for `ad_data`, of four for
`Caravan`, and one split otherwise. LightGBM was tuned on one split, whose training rows are the test rows of the others; on the synthetic tables it had 12 trials.

| Search | `ad_data` | `Caravan` | `grants_other` | `sparse` | `bureau` | `diffuse` | `cells` |
|---|---|---|---|---|---|---|---|
| Without selection | .879 | .760 | | .751 | .760 | .804 | .906 |
| A selection must gain 0.2% | .879 | .753 | .964 | .768 | .764 | .806 | .906 |
| It must gain `0.5 / sqrt(minority count)`; a move to four channels | .865 | .755 | .964 | .768 | .762 | .806 | .906 |
| LightGBM | .891 | .773 | .971 | .756 | .762 | .804 | .907 |

- The weight decay is tuned first. At the default, 32 columns of `diffuse` beat all 200 (.796 to .776); at a decay of 5 they lose.
- With 0.2%, the search followed noise down to 8 columns on `Caravan`, and lost 0.018 on that split. So we kept the larger threshold, and removed the
  move to four channels, which two splits of `ad_data` took at a loss. A test split of `ad_data` has 66 rows, so none of its differences is significant.
- The full search without selection reaches .751 on `sparse`, not the .674 of fixed settings: few steps and `input_epsilon` already do much of the work.
- **Wrong guess: `Caravan` needs selection.** On the same 24 columns LightGBM has .766, our network .752 and logistic regression .729. A lower threshold for
  single levels' offsets gave .760, and slower increments .758. Neither is a job key; see [below](#changes-to-the-arithmetic).

With the final ranking, through the commands, `Caravan` has .760 on those four splits, as without selection. Over five splits `ad_data` has .869,
against .879 in one process without selection. Most of that loss is one split, so on a few hundred rows selection may cost more than it gains.

## A job that collapsed

On a fifth split of `Caravan`, the earlier search chose three layers at a rate of 0.04. Its folds had an AUC of .765, and the job itself .500: all
units turned off. `init` now trains the chosen job once, and takes the next best trial if its training AUC is 0.02 below that of the folds.

## The comparison was unsound

LightGBM had been tuned on one split and scored on all five. Tuned again on each split's own training rows, it has .876 on `ad_data` instead of .891, and .761 on `Caravan` instead of .770.
So more than half of the gaps over five splits was a leak. One split's paired difference has a standard deviation of .03 on `ad_data`, .015 on `Caravan` and .003 on `grants_other`.

## Changes to the arithmetic

A float prototype of the network, with one fixed setting for eight tables (23 splits), found by 60 to 100 Optuna trials on their test rows. So all three figures are optimistic.

| Family | Mean AUC |
|---|---|
| Existing keys, with a hard selection | .8554 |
| Each column's inputs scaled by a power of its gain in the ranking | .8576 |
| That, with L1 penalties, and separate rates, decays and thresholds for the level tables | .8590 |

Alone, at a weight decay of 5 on nine tables (.8184): a selection of 24 gave .8258, column scales .8273, learned gates .8211, a fifth of the plain encoding .8202, and dropout by rank .8189.
Slower increments (.8167) and a column dropout of 0.5 (.8139) lost. An offset threshold of 0.1 instead of 0.25 gained .005 on `Caravan`, and .0008 on average.

On 65 splits of six tables, column scales had .8600, and a selection of 16 had .8593 to .8606 by ranking. We added no job key for that. Scales did gain .002 to .005 on `Caravan`, and
need no search for a count, so they are the next thing to build.

## The second search

The search itself was the loss. On `ad_data` one fixed setting had .90 and the search .87: it started from all columns, asked much of a selection, and then followed gains of 0.2%.

| Change | Evidence |
|---|---|
| Start from 16 columns, with a quarter of the input rate and a dropout of 0.4 | Three Optuna studies ended at input rates of 0.2 to 0.5, dropouts of 0.2 to 0.6, and 14 to 30 columns. Around that, width, batch and column dropout changed the mean by at most .001. |
| Every move, also to all columns, must gain `0.3 / sqrt(minority count)` | `4 / minority count` gave the same: .9619 against .9622 on `grants_other`, and within .002 on five other tables. |
| The ranking's rate falls with the root of the minority count | +.003 on `ad_data` and `loanapp`, +.002 on `nhefs`; -.003 on `diffuse`. Fewer columns for each tree gained .001 on `Caravan`, and lost as much on `grants_other`. |

docs/reference/model-quality.md has the results through the commands. The start was designed on splits of the same three tables, which flatters them. Wider, deeper and longer jobs did not close the gap on `grants_other`:
the best of 70 settings, chosen on the test rows of four splits, was still .003 behind. There LightGBM itself has .963 with 6 leaves and .969 with 60.

**A false alarm.** On their one split, `cells`, `sparse`, `bureau`, `diffuse` and 40,000 synthetic loans all lost .002 to .005. So we ran both searches again, on two training sets of each synthetic
table with at least 40,000 test rows, and on more splits of the public ones. In the last four columns, the first search ran in one process with bins from all rows, and the second through the commands.

| Search | `sparse` | `bureau` | `diffuse` | Loans | `cells` (5 splits) | `nhefs` (3) | `loanapp` (3) | `Car` (3) | `ames` (3) |
|---|---|---|---|---|---|---|---|---|---|
| First | .7576 | .7643 | .8358 | .8152 | .8993 | .8235 | .9357 | .6274 | .9492 |
| Second | .7578 | .7646 | .8377 | .8188 | .9010 | .8232 | .9350 | .6255 | .9489 |

On `labor_market_discrimination`, whose numeric `ad_id` we forgot to remove, they have .713 and .708 on two splits, and LightGBM .775.

## Large tables

With 500,000 records and 400 columns, the job without trials had .7692 if ten columns matter, and .7792 if half of them do. So `init` now runs trials for more than 100 columns, and has .7723 and .7813.

**Wrong guess: a large table needs only the selection.** With that alone, the second table kept 32 columns and fell to .7732. All columns overfit in 3.5 epochs, and their folds had .7708.
The weight decay's next steps changed nothing, but 0.6 of the steps gave .7811. So all columns are first tried with fewer steps.
