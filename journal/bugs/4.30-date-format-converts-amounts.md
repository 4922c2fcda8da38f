# A date format for every column converted amounts

**Found by.** The independent test of the input files.

**Symptom.** With `%m%Y`, 15000 was January 5000, even with `--numeric`.

**Cause.** Any number that `strptime` accepted, with a restored leading zero, counted as a date.

**Fix.** In reader version 4 it counts only for the years 1900 to 2099, or 9999 at full length. With `--numeric`, a column whose every date needs the
restored zero stays numeric. Without it, a column of only 12000, 22000 and 32000 has the bytes of three months, and is read as those.

**Test.** `test_date_format_for_every_column_leaves_amounts` in `tests/data/test_column_readings.py`.

**Cost.** Packed dates of other years need `--date-format COLUMN=PATTERN`.
