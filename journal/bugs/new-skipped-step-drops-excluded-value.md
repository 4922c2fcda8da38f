# Skipping a damaged backup step dropped an excluded value

**Found by** the independent test of the operator's tools. An edit added a value that had no record that week. After one flipped bit in the newest step, the next week's dataset had the erased customer.

**Cause.** The older step took the newest revision only if the jobs differed. Such an edit changes only the lineage and the values.

**Fix.** The hashes of those two files are compared as well.

**Test.** `tests/cluster/coordinator/test_backup_revisions.py::test_a_skipped_step_drops_no_excluded_value_without_a_record`.
