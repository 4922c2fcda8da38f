# The amount `-25` was refused as a changed key

**Found by** the independent test of exclusions and models of commit 20c8de82. A rolling window with a carried range of outliers exited with 2.

**Cause.** A column counted as amounts only if an earlier value had a fraction.

**Fix.** A numeric feature that is no `--key` and has only ranges counts too. One with excluded values may be an undeclared identifier, so it is still checked.

**Test.** `test_new_amount_of_a_feature_is_no_changed_key` in `tests/ingest/keys/test_carried_counts.py`.

**Cost.** None.
