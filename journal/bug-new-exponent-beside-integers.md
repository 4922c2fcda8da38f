# `1.5e+07` is refused among integers

**Found by** the independent test of the last fixes.

**How it showed.** `prepare` asked for `--decimal-mark`.

**Cause.** `number_shapes.py` counts the exponent's digits as a fraction of three digits.

**Not fixed.**

**Test.** `test_exponent_is_accepted_beside_integers` is expected to fail.
