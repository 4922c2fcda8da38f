# `1.5e+07` was refused among integers

**Found by** the independent test of the last fixes.

**How it showed.** `prepare` asked for `--decimal-mark`.

**Cause.** `number_shapes.py` counted the exponent's digits as part of a fraction of three digits.

**Fix.** A mark before an exponent is unambiguous, as it already was in the search for the decimal mark. The shapes only
decide refusals, so no accepted file is read differently.

**Test.** `tests/data/test_exponents.py`; seen to fail without the fix.
