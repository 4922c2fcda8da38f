# `verify` crashed on an excluded index of 2^70

**Found by** the independent test of the audit tools. It ended with an OverflowError.

**Cause.** `excluded_ranges` had no bounds.

**Fix.** Its items are of type `Index`.

**Test.** `test_an_excluded_index_out_of_range_is_a_mismatch` in tests/audit/test_shipped_checks.py.

**Cost.** None.
