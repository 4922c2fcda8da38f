# A declared missing date swapped day and month of other rows

**Found by.** The independent test of clients and connectors.

**Symptom.** A row scored 0.907 alone, and 0.022 beside `12/31/9999`.

**Cause.** Missing values counted as evidence.

**Fix.** They no longer do.

**Test.** `test_missing_value_does_not_decide_the_date_order` in `tests/data/test_decimal_comma.py`.

**Cost.** None.
