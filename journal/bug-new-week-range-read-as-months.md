# A range of weeks was read as months

**Found by.** The independent test of the last fixes.

**Symptom.** With `%Y-%W`, `2023-05..2023-08` excluded May to August.

**Cause.** Ends that look like ISO dates were read without the column's formats.

**Fix.** `prepare` turns an end in a week or quarter format into its first or last ISO day. A job, whose records must not depend on the format, refuses it.

**Test.** `test_range_of_weeks_or_quarters_selects_no_months` in `tests/data/test_exclusion_notation.py`.

**Cost.** None.
