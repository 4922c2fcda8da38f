# Erasures that never happened passed every check

**Found by:** the independent test of the audit tools.

**How it showed:** A bundle with another dataset's lineage passed `verify`, `rebuild` and `replay`.

**Cause:** `rebuild` replaced the exclusion options by the manifest's indices, and compared nothing.

**Fix:** `verify` checks the recorded rows against the manifest. `rebuild` applies the stored digests to every included
row, and fails if one selects a record that the job does not exclude either. It names the columns that have no stored
values. The report marks the lineage as a claim.

**Test:** `test_an_erasure_that_never_happened_is_refused`, `test_claimed_rows_must_be_excluded` in
`tests/audit/test_rebuild.py`; seen to fail without the fix.

**Cost:** `rebuild` hashes the cells of the excluded columns, as `prepare --preprocessing` does.
