# A rebuilt dataset listed an exclusion of a released bundle's job

**Found by** the independent test of the operator's tools.

**Symptom.** e7e2432 excluded one key in `prepare` and another in the job. A warm start on the rebuilt dataset was accepted without the second, and trained on its record.

**Cause.** Such a bundle has no `job_items`, so `rebuild` kept all items of a column that `prepare` may have filtered.

**Fix.** `rebuild` removes each value and range that selects the cell of a record that only the job skips. Comparing only the stored keys
was wrong (new-rebuild-drops-released-exclusion.md).
A job's value without a record stays, which is true of the dataset. So does the float32 digest of a number from 2**24 on, since a value of the dataset may share it.

**Test.** `test_a_job_exclusion_of_a_released_bundle_is_not_the_datasets` in tests/audit/test_rebuilt_exclusions.py.

**Cost.** One more read of the key files with exclusions, for reader versions 1 to 3. It was not timed.
