# The report's training window had wrong and impossible dates

**Found by.** The independent test of the clients.

**Symptom.** `2023-03-31 23:59:59` was shown as `2023-04-01`, and `20230331` as `20230332`. `month=1/year=2023` came before `month=12/year=2022`.

**Cause.** A column's range was taken after its values were rounded to float32. Partitions were sorted by their numbers in the order of the path.

**Fix.** The parser takes the minima and maxima before rounding. Partitions are sorted by year first, also within a value like `01-2023` or `31.01.2023`.
`01-02-2023` is read with the day first, unless another partition shows the opposite.

**Test.** `test_time_range_is_not_rounded_to_float32` and `test_partition_window_is_chronological` in `tests/audit/test_report.py`.

**Cost.** No hash changes. An earlier dataset stored only the rounded range, and keeps it.

**Later.** `month=012023` and `date=31012023` are split before their year; no valid value that starts with its year ends in `19YY` or `20YY`. The periods of `year/day/month` are sorted by their length.

**Still open.** The rounded range of commit e7e2432 cannot be recovered: `20230316` may have been the 15th, 16th or 17th. It is a limit of that commit's data, with an expected failure.
