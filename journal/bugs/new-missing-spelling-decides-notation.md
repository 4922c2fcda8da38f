# A missing value in another spelling decided a notation

**Found by.** The independent test of the clients and connectors.

**Symptom.** `12/31/9999 23:59:59` made a day-first week month-first, and `-999.00` made `123.456` a fraction.

**Cause.** The search for evidence skipped only the declared text, while the parsers compare values.

**Fix.** Both use `match_missing_numbers` and `match_missing_dates`, so the cell is also missing, and not refused, in a file of the other notation.

**Test.** `test_missing_value_in_another_spelling_decides_no_notation` in `tests/data/test_decimal_comma.py`.

**Cost.** None.
