# A job's dotted date excluded another day than `prepare` did

**Found by.** The independent test of the fixes to exclusions and input.

**Symptom.** With `--date-format %m.%d.%Y`, a job's `"01.02.2020"` excluded 1 February.

**Cause.** The pattern is outside the dataset hash, so a job's records must not depend on it, and a dotted date has the day first by default.

**Fix.** A job refuses a value that the dataset's pattern reads as another date. A copy of the dataset without `notation.json` lacks this check.
Refusing every dotted date would refuse the usual spelling.

**Test.** `test_job_refuses_a_date_that_the_date_format_reads_as_another_day` in `tests/data/test_exclusion_notation.py`.

**Cost.** None.
