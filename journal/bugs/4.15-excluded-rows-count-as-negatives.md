# Rows that `prepare` excluded counted as negatives

**Found by** the independent test of the numerics.

**How it showed.** With 95% of the rows excluded, the AUC was 0.672 instead of 0.748.

**Cause.** The output bias, the rate of the level offsets and the default embedding rate used the record count.

**Fix.** A job on a dataset of the new format 3 has `training_counts`: the totals of the records that step 1 does not skip. The format has no other change. It is needed because a released job file on its released dataset must keep its hashes, while a hand-written job on a new dataset must be right. So the dataset hash has to carry the rule.

**Test.** `test_excluded_rows_change_no_initial_weight_or_rate` fails on e7e2432, and passes now. The script `numerics/excluded_rows_degrade_model` exits 0.

**Cost.** Every newly prepared dataset has another hash than before. `--format-version 2` or `--reader-version 3` selects the old format.
