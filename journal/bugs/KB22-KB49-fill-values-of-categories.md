# Fill values of categories: missed by old models, and confused with a new category

**Found by** the independent test of the drift checks; both were expected failures.

**KB22.** A model of format 2 or 3 accepted missing values that were filled with a category that `--preprocessing` had added.

**Cause.** Such keys share one bin, of which those formats stored at most a sample. Only keys with their own bin were candidates for a fill value.

**Fix.** Without exact `key_counts`, that whole bin is a candidate too. Missing values that vanish, or become keys in the shares of training, leave its odds unchanged and pass.
Format 1 stored no shares at all, so it refuses no drift, as the manual says.

**KB49 has no fix.** A week in which 700 missing values were filled with `BIRCH` is byte for byte the week in which a new servicer of that name has taken over those loans (`test_fill_value_has_the_bytes_of_a_new_category`).
A key column would not help, since the same loans change in both. The first week teaches the model that missing values no longer occur, so it must be refused; the second needs `--allow-unknown COLUMN` once.

**Test.** `test_released_model_refuses_an_added_key_as_a_fill_value` in `tests/ingest/test_reused_key_drift.py`.

**Cost.** For those formats, several rare keys that together replace the missing values are refused like one.
