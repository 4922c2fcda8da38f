# With a decimal comma, `2.000` in an option meant 2

**Found by.** The independent test of input files.

**Symptom.** Loan 2 was excluded instead of loan 2000, and `--missing-value 999.000` made 999 missing.

**Cause.** Options were canonicalized before any notation was known.

**Fix.** Exclusions are read in the first file's notation, and refused if a later file gives them another meaning. The rules keep `999.000` as
written, and `notation.json` keeps the mark that it was read with, also for single rows and the exported graph.

**Test.** `test_point_groups_thousands_with_a_decimal_comma` in `tests/data/test_exact_exclusions.py`;
`test_missing_value_has_the_decimal_mark_of_training` in `tests/data/test_decimal_comma.py`.

**Cost.** A job refuses the string "2.000", since the notation is outside the dataset hash.
