# `rebuild` took a file of another partition

**Found by:** the independent test of the audit tools.

**How it showed:** A copy or a namesake outside the training window gave exit code 4.

**Cause:** Files were paired by hash or file name alone.

**Fix:** `source_pairing.py` prefers the same partition and the longest common path. A lineage hides most partition
values, so it tries the remaining choices in turn.

**Test:** `test_unchanged_files_prove_all_claims`, `test_deleted_records_and_partitions_are_accepted_and_named` in
`tests/audit/test_rebuild.py`; seen to fail without the fix.

**Cost:** Up to 32 pairings, each a `prepare` for each form of erasure. Beyond them the exit code is 2.
