# A rebuilt dataset listed an exclusion that an edit of the job had added

**Found by** the independent test of the audit fixes.

**Symptom.** The rebuilt `exclusions.json` had the key although the dataset included its record. A warm start without that exclusion was accepted, and trained on the record.

**Cause.** `merge_lineages` took the items of the edit, but kept the first revision's `job_items`.

**Fix.** It computes `job_items` again, as the merged items that neither revision attributes to the dataset. The union of both `job_items` would be wrong:
on a copy of the dataset without `exclusions.json`, a repeated exclusion counts as the job's.

**Test.** `test_an_exclusion_of_an_edit_is_not_the_datasets` in tests/audit/test_rebuilt_exclusions.py.

**Cost.** None.
