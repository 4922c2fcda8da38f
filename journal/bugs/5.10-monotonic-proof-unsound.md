# `verify` proved a violated constraint

**Found by:** the independent test of the audit tools.

**How it showed:** A weight of -128 counted as neither positive nor negative.

**Cause:** The proof negated an int8, and -128 negates to itself.

**Fix:** It compares without negating. It also refuses any weight beyond the limit that training keeps, because the sums
of the forward pass are proved free of overflow only within it. `verify` runs that overflow proof too.

**Test:** `test_one_wrong_weight_breaks_the_proof` in `tests/numerics/test_monotonic.py`; seen to fail without the fix.
