# An exclusion of 0000-00-00 is refused

**Found by.** The independent test of the fixes to input files.

**Symptom.** `--exclude-value k=0000-00-00` on a column of dates is refused as an invalid date. Commit e7e2432 refused it too, but accepted it in a list with a text like `unknown`.

**Cause.** Each value is now read alone, and `_ValueMatcher._read_dates` refuses any invalid ISO date.

**Fix.** The zero date is a text key, and a cell that one value of a list selects need not be a date for the others.

**Test.** `tests/data/test_zero_dates.py`.
