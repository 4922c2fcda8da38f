# Borrowers who were deleted upstream kept their embedding rows if a range excluded them

**Found by** the independent test of input. In a full snapshot without the customers 5010 and 5011, `--exclude-range customer=5010..5011`, or that range in the parent's job, left their employers in the vocabulary. The same two values erased them.

**Cause.** Only a value without a record counted as a deletion.

**Fix.** A new range that selects no record counts too. A filter like `age=..17` often selects none, and new loans repeat all ages. So for a feature, or an ignored column of few keys, only an identifier shows the snapshot. Reader 5 repeats its results.

**Test.** `test_range_that_selects_no_record_of_a_snapshot_erases_absent_keys` in `tests/ingest/keys/test_deleted_borrowers.py`, and the two tests after it.

**Cost.** In a snapshot, such a filter now erases the keys that no record has, once, as a mistyped value does.
