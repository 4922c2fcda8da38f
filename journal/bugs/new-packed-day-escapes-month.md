# An excluded `202003` missed `20200301`

**Found by.** A lead of the independent test of the clients and connectors.

**Symptom.** In a key or ignored column, a carried value or range of packed months silently selected nothing once the export had packed days.

**Cause.** Without `--date-format`, both are numbers.

**Fix.** If a chunk has nothing but packed days, a day is refused if its month is an excluded value, or if a range of packed months would select otherwise by its month.

**Rejected.** Making the day a variant: the loans 20200301 to 20200331 are no spellings of loan 202003.

**Test.** `test_packed_day_of_an_excluded_month_is_refused` in `tests/data/test_respelled_keys.py`.

**Cost.** 16 cells of each chunk are converted once more, and all of them in a column of packed days; not measured.
