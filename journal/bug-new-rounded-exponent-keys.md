# Keys in rounded scientific notation escaped their exclusion

**Found by.** The independent test of the clients and connectors.

**Symptom.** An excluded `123456789012` was silently included as `1.23457E+11`: 50 excluded records became 0. With `%.15g` of 16 digits, 5. Commit e7e2432 does the same.

**Cause.** The text becomes the key 123457000000, and `refuse_rounded_keys` started at 2^53.

**Fix.** If an excluded key has 8 digits or more, a cell in scientific notation is refused if its integer has more digits than any cell of its chunk shows. A spreadsheet's form, with `E+11` to `E+15` and up to 6 digits, is refused also beside intact keys. Numeric features are exempt.

**Rejected.** Refusing every mantissa that ends above the units: exact writers omit trailing zeros, as in `1e+05` and `1.2345678901e+11`. Testing each integer that rounds to the cell: only digests carry over, and there may be a million.

**Cost.** An exact `1.2345678901e+11` is refused if no cell of its chunk has 12 digits. A key that was rounded to one or two digits with a lower-case `e` counts as exact, and so does a lower-case one beside intact keys. Speed was not measured.

**Test.** `test_rounded_exponent_key_is_refused` and `test_exact_exponent_key_stays_excluded` in `tests/data/test_respelled_inputs.py`.
