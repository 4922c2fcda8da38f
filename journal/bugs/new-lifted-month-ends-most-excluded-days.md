# Lifting a month also lifted its separately excluded days, if they were over half of it

**Found by** the independent test of input. It is a regression of the fix for months that reader 5 stored as single days.

**Cause.** Over half of a month's days counted as such a month, also if the table had the month by its name.

**Fix.** If it has the name, the single days go too only if each remaining day of the month has one, as after a month of reader 5 that was restated.

**Test.** `test_lifted_month_keeps_most_of_its_days_that_were_excluded_separately` in `tests/ingest/keys/test_equal_selection.py`.

**Cost.** None.
