# The range 100A..120A was refused

**Found by.** The independent test of the fixes to input files.

**Symptom.** On keys like `100A`, alone or among keys like `101`, the range was refused. Commit e7e2432 compared them as text.

**Cause.** A column with one suffix counts as numbers with a unit, and reader version 4 refuses text ends on numbers.

**Fix.** Ends of equally many digits and one capital letter are compared as text, unless all are magnitudes (K, M, B). Then the order of the texts is that of the numbers.
A number with another count of digits is still refused: e7e2432 took `12` to lie between `100A` and `120A`.

**Test.** `test_range_of_codes_with_equal_digit_counts_is_accepted` in `tests/data/test_range_ends.py`.
