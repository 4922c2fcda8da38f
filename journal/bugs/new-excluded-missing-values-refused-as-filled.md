# `prepare` took excluded missing values for filled ones

**Found by** the independent test of the [check for filled categories](new-preprocessing-accepts-filled-category.md), which caused it.

**Symptom.** A column was 3% missing in both weeks, and one key grew from 30% to 32%. With `--exclude-value COLUMN=`, the second week's `prepare` exited with 2 for a fill value.

**Cause.** The check sees only the included rows, so the missing values seemed to have become that key.

**Fix.** In `prepare`, a known category is no fill value if the excluded records could hold a quarter of the expected missing values. That also covers an exclusion by index or by another column.

**Test.** `test_prepare_accepts_a_growing_key_beside_excluded_missing_values` in `tests/data/test_reused_key_drift.py`.

**Cost.** With that many excluded records, a filled category gets at most the warning of its stability index.
