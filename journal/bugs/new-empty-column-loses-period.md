# A period selected no date of a column that began empty

**Found by** the independent test of input. A sparse column of dates had no value in the first week, and `--exclude-value forborne=2020-03`. Later weeks trained on all 50 records of that month, with only the warning that a carried value selects no record.

**Cause.** A column with an exclusion keeps its first kind, since the digests depend on it. Without a cell, that kind was not a date.

**Fix.** If no cell shows the kind, an exclusion of only ISO dates, months or quarters does. For another spelling, or a parent of 0.2.0, the first week with dates is refused if a value selects no record, until the exclusions are restated.

The independent test of this fix found that one `--allow-unmatched` ended that refusal for good, and that a column which was still empty was refused. The check now asks for a missing profile, and for a value.

An exclusion of only words, like `not due`, also fixed the kind. So the first dates were refused, and after a week with only that word, `25` did not select `$25.00`. A word has one digest in every kind, so it now leaves the kind open.

**Not fixed.** Two refusals have a pair of equal inputs (`PAIRS` in the test). `03/04/2020` is 4 March, which no record has, or 3 April, which one has. After `2021-07`, the cell `2021-27` is another code, or a calendar week of the excluded July.
A value with one reading, like `Mar 2020`, has no such pair. An attempt took every such value for a date. It selected March for `Mar 2020` and `03/2020`, but refused three columns that are read correctly today: `S12020` beside `S32020`, `03/2020` beside `13/2020`, and `Mar 2020` beside `spring sale`. It was not kept.

**Test.** `tests/ingest/keys/test_empty_columns.py`.

**Cost.** Such a column of only `0000-00-00` needs that `--missing-value` in its first week, as it does beside dates. A digest does not show whether its value is a period, so an unmatched day, or a word that 0.2.0 stored, needs that restatement too. So does a code like `2021-07`, once the column has `2021-13`.
