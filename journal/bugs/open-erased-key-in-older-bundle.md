# A start from an older bundle refuses an erased key, or restores its row

**Found by** the independent test of input. Week 3 takes week 2's preprocessing and week 1's weights, and a category that week 2 erased has new borrowers.

**Cause.** Rows are mapped by comparing the two vocabularies, which do not record an erasure. The key returns at the end, so `init` refuses the order. If it was last anyway, it looks as if it had never left, and takes week 1's row.

**Open.** Only [the advice](new-warm-start-advice-drops-exclusions.md) is fixed. A fix needs a record of erased keys, and changes the hash of step 0 for such jobs. None was attempted.

**Test.** `test_erased_key_returns_as_a_new_key_in_a_start_from_an_older_bundle` in `tests/audit/test_warm_start.py`, an expected failure.
