# An old model refused a partition that it had excluded as a variant

**Found by** the independent test of input, as a lead. With a model of e7e2432 and `--exclude-value 'servicer=birch co'`, `predict` refused the training partition `servicer=Birch%20Co` for its unknown key. The percent encoding was not the cause.

**Cause.** Scoring compared the digest of the partition value as it is written. So it also missed a number like `2.0`, a range, and a missing value.

**Fix.** The matcher of those readers decides, with their variants.

**Test.** `test_partition_that_a_released_bundle_excludes_by_value_is_scored_alone` in `tests/scoring/test_scoring_training_files.py`.

**Cost.** A training file that was moved into a partition of an excluded range is scored with a warning, as one under an excluded value already was.
