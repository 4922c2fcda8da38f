# Keys in rounded scientific notation escaped their exclusion

**Found by.** The independent test of the clients and connectors.

**Symptom.** An excluded `123456789012` was silently included as `1.23457E+11`: 50 excluded records became 0. With `%.15g` of 16 digits, 5. Commit e7e2432 does the same.

**Cause.** The text becomes the key 123457000000, and `refuse_rounded_keys` started at 2^53.

**Fix.** If an excluded key has 8 digits or more, a cell in scientific notation is refused if its integer has more digits than any cell of its chunk shows. A spreadsheet's form, with `E+11` to `E+15` and up to 6 digits, is refused also beside intact keys. Numeric features are exempt.

**Rejected.** Refusing every mantissa that ends above the units: exact writers omit trailing zeros, as in `1e+05` and `1.2345678901e+11`. Testing each integer that rounds to the cell: only digests carry over, and there may be a million.

**Cost.** An exact `1.2345678901e+11` is refused if no cell of its chunk has 12 digits. Speed was not measured.

**Test.** `test_rounded_exponent_key_is_refused` and `test_exact_exponent_key_stays_excluded` in `tests/data/test_respelled_inputs.py`.

## Second fix

**Symptom.** The review of that fix found keys that still counted as exact: `1.2e+11`, `1e+11`, `1.23457e11`, exponents above 19, and a lower-case `e` beside intact keys.
An excluded exact `1.23457e+11` was also recorded as a rounded key, because it was judged without the other rows of its chunk.

**Fix.** Those forms are refused too. One or two digits count as rounded only if no cell of the chunk has more, since `1e+09` is a usual placeholder. Beside intact keys,
cells with 5 digits or more and 2 or more missing digits are refused if they are more than one cell plus 1% of the chunk.

**Test.** `test_rounded_key_without_a_plus_sign_or_beside_intact_keys_is_refused` and `test_excluded_exact_exponent_key_does_not_allow_rounded_keys`.

**Why no fix is possible for fewer cells.** With `123456789012` excluded, the column `1.23457e+11, 123457000001` has that key rounded, or the exact 123457000000 as a writer of the shortest
text has it. File and options are equal, and the record must go in one case and stay in the other. Testing each integer that rounds to the cell does not help: among
consecutive keys, the excluded one is such an integer in both cases. `test_single_rounded_key_beside_intact_keys_is_excluded_or_refused` is expected to fail.
