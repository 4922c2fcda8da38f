# Filled categories passed the drift checks

Found by the expected failures of `tests/ingest/test_reused_key_drift.py`.

**Symptom.** Missing values that an export had filled with a category were accepted if that category came from `--preprocessing`, if it was new, or if many records were excluded.

**Cause.** The check inferred three counts that `prepare` could know. It estimated an added key's count from 128 samples, put all new keys in one bin, and assumed that any excluded record might have had the missing value.

**Fix.** The merge counts every key, also of excluded rows. `distributions.json` stores the exact `key_counts`, and the check receives the count of the most frequent new key and of the excluded missing values.
A new key that is a period is still no fill value; `FY21-Q4` now counts as one.
