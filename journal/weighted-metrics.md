# Sample weights in `evaluate`

**Problem.** A run trained with `prepare --weight` had no weighted metrics. If the weights undo a downsampling of
negatives and the holdout is sampled the same way, unweighted log loss and Brier score describe the wrong population.

| Option | Why or why not |
|---|---|
| Weight whenever the dataset has a weight column | Version 0.1.0 documents that each row counts once. Its figures would change, and a holdout without the column would be refused. |
| Weight if the input happens to have the column | The same, and a misspelled header would silently change the figures. |
| **`--weighted`, which requires the column** | Chosen. Existing calls give the same output. |

Weights are the integers of training (multiples of 1/256), so the histogram stays exact and independent of row order.
The tests compare it with scikit-learn's `sample_weight`, and with repeated rows. `--validate` and `report` stay unweighted.
