# `rebuild` refused an intact bundle with a new kind of exclusion

**Found by** the independent test of input and audits. With keys of many prefixes, and an included `AK1007` beside an excluded `LN1007`, it exited with 4. Release 0.2.0 did not.

**Cause.** `rebuild` had its own list of the kinds of format 4, and reader 6 added `companions` and `amounts`.

**Fix.** It lists the kinds of formats 2 and 3 instead, which are frozen.

**Test.** `test_keys_with_the_digits_of_an_excluded_one_rebuild` in tests/audit/test_rebuilt_exclusions.py.

**Cost.** None.
