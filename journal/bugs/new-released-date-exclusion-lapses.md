# An earlier release's exclusion of `15/03/2020` or `2020-03` lapsed with ISO dates

**Found by.** The independent test of the clients and connectors.

**Symptom.** After the upgrade, an export with ISO dates silently had 0 excluded records instead of 1 or 31.

**Cause.** Those releases stored a date in another spelling than ISO as the digest of its text.

**Fix.** Days are few. In a column of dates, the days and periods of 1900 to 2199 are hashed in the column's patterns and in 22 usual ones. Each text that is found selects its days.
If the order of day and month is unknown, a day that only one order excludes is refused.

**Rejected.** Storing the dates that are found: an exclusion of dates refuses each invalid cell of an ignored column, which the earlier release accepted. Learning the date from the selected cells: the first input after the upgrade may already have ISO dates.

**Limits.** Times and other spellings are not found. In a column that is no feature, that release stored no order, so `04/03/2020` follows the current one. The changelog asks to give such exclusions again.
Both are open, and `test_released_time_or_unordered_date_is_excluded_or_refused` is expected to fail. The search does not scale to times: 300 years have 9 billion seconds for each spelling.
A prototype spelled each cell in 40 patterns instead. It found the time, but took 79 s of processor time for each million distinct times (one run of 100,000), and lacked
unpadded fields, fractions and offsets. Every column of dates with a released text would pay that in every week, so it was dropped.
For the order no fix is possible: the bundle is the same whether `03/04/2020` was in March or April.

**Test.** `tests/data/test_released_dates.py`.

**Cost.** Under 10 s once for each `prepare` with such an exclusion on a column of dates (busy host).

The fix needs the item of the kind `released`, which an upgrade with over 1,000,000 text digests omits.
