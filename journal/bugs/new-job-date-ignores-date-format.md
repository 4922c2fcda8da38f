# A job's dotted date excluded another day than `prepare` did

**Found by.** The independent test of the fixes to exclusions and input.

**Symptom.** With `--date-format %m.%d.%Y`, a job's `"01.02.2020"` excluded 1 February.

**Cause.** The pattern is outside the dataset hash, so a job's records must not depend on it, and a dotted date has the day first by default.

**Fix.** A job refuses a value that the dataset's pattern reads as another date. A copy of the dataset without `notation.json` at first lacked this check, and read the day first.
It now refuses every value that a pattern could change, and `--preprocessing` refuses such a copy of format 3.
Refusing every dotted date would refuse the usual spelling.

**Test.** `test_job_refuses_a_date_that_the_date_format_reads_as_another_day` and `test_job_on_a_copy_without_the_notation_file_selects_no_other_day` in `tests/data/test_exclusion_notation.py`.

**Cost.** None.
