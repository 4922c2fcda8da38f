# An exclusion with an offset missed its own local midnight

**Found by.** The independent test of the fix for local midnights. It was a regression of that fix.

**Symptom.** After a week of whole days, a value or range that was copied from cells like `2020-01-21T00:00:00+01:00` missed records, or excluded the next day.

**Cause.** The cells became whole days for every exclusion, while such values and ends stayed instants.

**Fix.** The comparison converts them: for a day, and for an end without a time zone. A value with a time is compared with both readings.

**Test.** `test_exclusion_with_an_offset_selects_its_instants_after_whole_days` in `tests/data/test_local_days.py`.

**Cost.** Such a column is parsed twice for an exclusion by value; not measured.
