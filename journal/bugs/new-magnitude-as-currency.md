# A magnitude was read as part of a currency

**Found by.** The independent test of the clients and connectors.

**Symptom.** `12K€` was 12.

**Cause.** Up to two capitals before a symbol belong to the currency, as in `R$`.

**Fix.** Reader version 4 refuses those that are magnitudes.

**Test.** `test_currency_that_changes_the_value_is_refused` in `tests/data/test_column_readings.py`.

**Cost.** A column that is all in `K€` is refused too.
