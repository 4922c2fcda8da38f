# A missing date that starts with a month name matched only its own text

**Found by.** The independent test of clients and connectors.

**Symptom.** `Dec 31, 9999 23:59` scored as a date.

**Cause.** Only values that start with a digit were read as dates.

**Fix.** Any value with a digit is.

**Test.** `test_missing_date_with_a_month_name_matches_in_any_spelling` in `tests/data/test_decimal_comma.py`.

**Cost.** None.
