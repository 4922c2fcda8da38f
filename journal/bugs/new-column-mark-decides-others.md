# A column with its own decimal mark decided that of the others

**Found by.** The independent test of clients and connectors.

**Symptom.** `predict` read the amount `55.123` as 55.

**Cause.** Every numeric column counted as evidence.

**Fix.** Such a column counts only for itself.

**Test.** `test_column_with_its_own_mark_does_not_decide_that_of_the_others` in `tests/data/test_decimal_comma.py`.

**Cost.** None.
