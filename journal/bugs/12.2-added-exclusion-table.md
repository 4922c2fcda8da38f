# `rebuild` did not check the digest tables of `added_columns`

**Found by** the independent test of the audit tools. An erasure that never happened passed.

**Cause.** Only `prepare --preprocessing` called `resolve_added_columns`.

**Fix.** `rebuild` calls it too. The rebuilt dataset still gets only the first dataset's tables.

**Test.** `test_an_added_exclusion_that_never_happened_is_a_mismatch` in tests/audit/test_unrecorded_input.py.

**Cost.** None.
