# A key column's date order was not stored

**Found by.** The independent test of the weekly workflow.

**Symptom.** A week of days 1 to 7 was refused.

**Cause.** Only features recorded their order.

**Fix.** Every column that is read as dates records it, also for an exclusion.

**Test.** `test_date_order_of_a_key_or_exclusion_column_carries_over` in `tests/data/test_decimal_comma.py`.

**Cost.** None.
