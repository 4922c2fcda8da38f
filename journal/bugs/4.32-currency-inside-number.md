# A currency between digits was deleted

**Found by.** The independent test of large and unusual inputs.

**Symptom.** `12€50` was 1250.

**Cause.** Currencies were removed from any position.

**Fix.** Reader version 4 refuses a currency with digits on both sides.

**Test.** `test_currency_that_changes_the_value_is_refused` in `tests/data/test_column_readings.py`.

**Cost.** One more pattern match for columns that are not plain numbers.
