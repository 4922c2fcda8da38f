# A frequent excluded category makes `predict` refuse the training file

**Found by.** The independent test of the fixes to input files.

**Symptom.** After `--exclude-value k=A` with a third of the rows, `predict` refuses the same file for its unknown keys. A tenth gives a warning. Commit e7e2432 does the same.

**Cause.** Excluded records are in neither the vocabulary nor the histograms, so their keys are unknown to the model.

**Open.** No fix was attempted. Counting excluded records would let them influence the dataset. The alternative is to apply the stored exclusions in every command that scores,
and to leave their rows out of the comparison. `--allow-unknown COLUMN`, which the error names, turns the refusal into a warning.

**Test.** `test_training_file_with_a_frequent_excluded_category_is_accepted` in `tests/data/test_training_rows.py`, expected to fail.
