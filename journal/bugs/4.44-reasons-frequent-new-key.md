# Reasons ignored a frequent new key

**Found by.** The independent test of the weekly workflow.

**Symptom.** After a warm start, the servicer was `reason_1` for 0 of 200 applicants. Now it is for all.

**Cause.** The baseline took all keys after the twentieth as equally rare, but new keys are appended to a vocabulary.

**Fix.** `distributions.json` has a sample of 128 of those categories, which gives their weights and may give the typical key. A released bundle lacks
it and keeps its reasons.

**Test.** `test_reasons_compare_with_a_frequent_new_key` in `tests/audit/test_scored_keys.py`.

**Cost.** Up to 128 more integers for each categorical column.
