# An excluded number missed zero-padded amounts

**Found by.** The independent test of the fixes to exclusions and input.

**Symptom.** `--exclude-value k=7.5` did not select `00007.50` in a numeric column.

**Cause.** A leading zero made a cell a code in every kind of column.

**Fix.** In a column of numbers, a padded cell with a sign, a fraction or a unit is its number. Bare digits like `007` remain a variant.

**Test.** `test_padded_amount_is_its_number` in `tests/data/test_exclusion_notation.py`.

**Cost.** None.
