# An excluded `20200315` missed `3/15/20`

**Found by.** The independent test of the fix for packed dates.

**Symptom.** After a spreadsheet had saved the column, the records of that day were silently included. So were `15-Mar-20`, and `Mar-20` for `202003`.

**Cause.** Only a cell that can be read as a date had the packed forms, and a two-digit year needs `--date-format`.

**Fix.** An included cell that resembles a date but cannot be read is tried in each order of its fields, and in the centuries 1900 and 2000. It is refused if one reading is an excluded key.
A chunk in which at least half of such texts have no valid reading holds codes like `20-45-77`, and is exempt.

**Rejected.** Excluding the record: `03/04/20` has three readings, so other days would be lost.

**Test.** `test_unreadable_date_that_may_be_excluded_is_refused` and `test_sort_code_is_no_unreadable_date` in `tests/data/test_respelled_keys.py`.

**Cost.** One more pattern for each cell of a column with excluded keys; not measured.
