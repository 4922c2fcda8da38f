# `0.101..` missed `10.1%`

**Found by.** The independent test of input files.

**Symptom.** The records at the range's end stayed.

**Cause.** The float of 10.1 divided by 100 is below that of 0.101.

**Fix.** The decimal exponent is shifted before the conversion.

**Test.** `test_range_ends_are_read_like_cells` in `tests/data/test_exact_exclusions.py`.

**Cost.** A second cast of such a column.
