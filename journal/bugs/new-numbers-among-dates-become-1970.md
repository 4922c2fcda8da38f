# The API read numbers in a column of dates as 1970-01-01

**Found by.** The independent test of the clients and connectors.

**Symptom.** `pandas.read_excel` gives columns like `[datetime, 43834, 99999999]`. A range excluded 24 of 31 records, and `--date-format` and `--missing-value` had no effect. Commit e7e2432 does the same.

**Cause.** Arrow casts every cell to the type of the first. A number becomes microseconds or days. Among dates, it also drops the time of a `datetime`, and reads `NaT` in a list as the year 1.

**Fix.** Reader version 4 refuses such a column or index when it is read, as it does other mixed types, and names the value. Earlier versions repeat their datasets.
The error of a mixed column whose name is no string was lost, so its cells were missing; it now has Arrow's name.

**Test.** `test_only_a_column_that_is_read_needs_one_type` and the tests after it in `tests/data/test_data_frames.py`.

**Cost.** One pass over the cells of each temporal column of Python objects (not timed).
