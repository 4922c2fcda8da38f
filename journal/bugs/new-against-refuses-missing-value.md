# `evaluate --against` refused a missing value of a column that only the challenger reads

**Found by** the independent test of input. `--missing-value lgd=open` exited with 2 if the champion lacked that target. So did one of a `--by` column.

**Cause.** Each model was spared only the other's features.

**Fix.** The champion is also spared the challenger's targets, weight and copied columns. The challenger keeps the rule of a `--by` column that is a feature of the champion.

**Test.** `test_missing_value_applies_to_the_model_that_reads_its_column` in `tests/scoring/test_partly_compared_gates.py`.

**Cost.** None.
