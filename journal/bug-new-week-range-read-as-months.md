# A range of weeks is read as months

**Found by** the independent test of the last fixes.

**How it showed.** With `%Y-%W`, `2023-05..2023-08` excluded May to August.

**Cause.** Ends that look like ISO dates are read without the column's formats.

**Not fixed.** Next: refuse an end that the format reads as another date.

**Test.** `test_range_of_weeks_selects_weeks` is expected to fail.
