# One excluded record excused every file from its hash

**Found by:** the independent test of the audit tools.

**How it showed:** `rebuild` succeeded without a message on a file whose identifiers and incomes were changed.

**Cause:** With any excluded record, any file could stand in for any source.

**Fix:** A file that had no excluded record must have its hash. One that had may have been erased, so its hash is gone;
the result lists it in `unmatched_sources`, and says what was proved instead.

**Test:** `test_a_file_without_excluded_records_must_have_its_hash`,
`test_deleted_records_and_partitions_are_accepted_and_named` in `tests/audit/test_rebuild.py`; seen to fail without the
fix.

**Remains:** In a file with an excluded record, a change that leaves every encoded record as it was is reported, but not
refused. That is the script's case. A stored bundle has nothing that tells it from an erasure. A further digest of the
included cells was considered and not built: it would serve only new datasets, make `prepare` read ignored columns, and
fail honest files that a tool has saved again.
