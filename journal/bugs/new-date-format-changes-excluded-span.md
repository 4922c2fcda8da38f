# A value in a `--date-format` covered the wrong span

**Found by.** The independent test of the clients and connectors.

**Symptom.** `10.15.02.498651` excluded its whole second, and the month `202006` only its first day.

**Cause.** The span followed from the built-in spellings alone.

**Fix.** The pattern's codes decide it: `%f`, a day, a quarter, a month or a year.

**Test.** `test_instant_in_a_date_format_does_not_cover_its_second` and `test_period_in_a_date_format_covers_each_of_its_days` in `tests/data/test_exclusion_notation.py`.

**Cost.** None.
