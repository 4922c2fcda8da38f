# Durations as DuckDB prints them became categories

**Found by.** The comparison of CSV and Parquet exports of one table.

**Symptom.** An `INTERVAL` is a number in Parquet. Its CSV text, such as `30:00:00` or `2 months 3 days`, silently became categories, although `3 days 01:00:00` was refused.

**Cause.** Only that spelling counted as a number with a unit.

**Fix.** Reader version 4 refuses a feature of at least 16 distinct durations, and suggests `--categorical`. A `--key` keeps them as text.

**What stays, and why.** Durations below a day have the bytes of times of day, which are categories. Fewer than 16 are categories too, as `36 months` is.
The first version also refused lists of tenors like `30 days`, `6 months` and `5 years`, which the independent test of this fix found. They stay categories.

**Test.** `test_many_durations_are_refused_unless_they_are_declared_as_keys`.

**Cost.** Such a column needs `--categorical`, or an export in seconds.
