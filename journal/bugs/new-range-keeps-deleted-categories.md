# Borrowers who were deleted upstream kept their embedding rows if a range excluded them

**Found by** the independent test of input. In a full snapshot without the customers 5010 and 5011, `--exclude-range customer=5010..5011`, or that range in the parent's job, left their employers in the vocabulary. The same two values erased them.

**Cause.** Only a value without a record counted as a deletion.

**Fix.** A new range that selects no record counts too. A filter like `age=..17` often selects none, and new loans repeat all ages. So a `--key` of many values that is no feature must show the snapshot, and no other sampled key may disagree. Otherwise the keys stay, with the warning. Reader 5 repeats its results.

The first fix let any `--key` decide for its own range. Its independent test found that `--key age`, or 1,500 postal codes, then erased 405 trained employers for a file of new loans.

**Test.** `test_range_that_selects_no_record_of_a_snapshot_erases_absent_keys` in `tests/ingest/keys/test_deleted_borrowers.py`, and the two tests after it.

**Cost.** In a snapshot, such a filter now erases the keys that no record has, once, as a mistyped value does.
