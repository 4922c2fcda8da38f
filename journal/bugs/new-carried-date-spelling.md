# An excluded day returned in another spelling

**Found by.** The independent test of clients and connectors.

**Symptom.** `13/01/2020` did not exclude `2020-01-13` in the next week.

**Cause.** Only ISO dates were stored as dates.

**Fix.** Any date of a column of dates is. The kind of an ignored column is inferred too, if an exclusion names it.

**Test.** `test_excluded_date_carries_over_to_another_spelling` in `tests/data/test_exact_exclusions.py`.

**Cost.** None.
