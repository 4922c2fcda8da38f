# Selecting among many weak columns

## Problem

`init`'s job trailed tuned LightGBM by 0.02 to 0.03 AUC on `ad_data` (130 columns), `Caravan` (85) and `grants_other` (1,502).
The aim was 0.005 on each. **It was missed on all three**: `grants_other` went from -0.0202 to -0.0055, and the other two did not change.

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

## Search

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
  single levels' offsets gave .760, and slower increments .758. Neither is a job key; they are the next things to try.

With the final ranking, through the commands, `Caravan` has .760 on those four splits, as without selection. Over five splits `ad_data` has .869,
against .879 in one process without selection. Most of that loss is one split, so on a few hundred rows selection may cost more than it gains.

## A job that collapsed

On a fifth split of `Caravan`, the earlier search chose three layers at a rate of 0.04. Its folds had an AUC of .765, and the job itself .500: all
units turned off. `init` now trains the chosen job once, and takes the next best trial if its training AUC is 0.02 below that of the folds.
