# An exclusion of 0000-00-00 is refused

**Found by.** The independent test of the fixes to input files.

**Symptom.** `--exclude-value k=0000-00-00` on a column of dates is refused as an invalid date. Commit e7e2432 refused it too, but accepted it in a list with a text like `unknown`.

**Cause.** Each value is now read alone, and `_ValueMatcher._read_dates` refuses any invalid ISO date.

**Open.** There was no time to test a fix, which would compare the zero date as a text key. `--missing-value 0000-00-00 --exclude-value k=` excludes these rows.

**Test.** `tests/data/test_zero_dates.py`, expected to fail.
