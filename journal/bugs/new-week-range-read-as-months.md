# A range of weeks was read as months

**Found by.** The independent test of the last fixes.

**Symptom.** With `%Y-%W`, `2023-05..2023-08` excluded May to August.

**Cause.** Ends that look like ISO dates were read without the column's formats.

**Fix.** `prepare` turns an end in a week or quarter format into its first or last ISO day. A job, whose records must not depend on the format, refuses it.
The first version also applied a format of all columns to a range of months on ISO days, as the independent test of this fix found. Such a format now applies only if the column's first cells have it.

**Test.** `test_range_of_weeks_or_quarters_selects_no_months` and `test_period_format_of_all_columns_applies_only_to_those_that_have_it` in `tests/data/test_exclusion_notation.py`.

**Cost.** None.
