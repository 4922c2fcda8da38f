# A range of times could not be lifted

**Found by.** The independent test of the fixes to exclusions.

**Symptom.** `--lift-exclusion k=2020-01-20T04:00:00..2020-01-21T04:00:00` was refused as an invalid date.

**Cause.** The text is also tried as one value, and that reading's error was not ignored.

**Fix.** It is ignored if the text is a range.

**Test.** `test_range_of_times_is_lifted` in `tests/data/test_exclusion_notation.py`.
