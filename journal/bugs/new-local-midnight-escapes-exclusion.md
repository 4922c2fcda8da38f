# An excluded day was missed once an export wrote it as a local midnight

**Found by.** A lead of the review of packed dates.

**Symptom.** `2020-03-15` was excluded. When the next export had `2020-03-15T00:00:00+01:00`, or a timestamp column of that zone, those records were silently included, and those of March 16 excluded. So with a range, or `20200315`.

**Cause.** Exclusions compare instants in UTC, where that cell is on March 14.

**Fix.** The first dataset in which the column is a key, or has an exclusion, records whether its dates are whole days. If so, later exclusions compare a local midnight as the day that it names.
A packed key always does.

| Rejected option | Why |
|---|---|
| Always use the local day | One instant would be on two days, by its writer's zone, and a released exclusion would select other records |
| Decide by the selected cells alone | Built. With local midnights in another file of that input, `rebuild` selected them and refused the honest bundle. The independent test of this fix also found that an excluded 00:00 made an hourly column one of days (`test_instant_at_midnight_does_not_make_a_column_one_of_days`) |

**Limit.** If the first input has times or local midnights, days are those of UTC, as in a job. The manual now says so.

**Test.** `tests/data/test_local_days.py`, and `test_days_beside_local_midnights_rebuild` in `tests/audit/test_rebuild.py`.

**Cost.** That dataset parses the dates of a column with exclusions once more; not measured.

**Still open.** The day stays that of UTC if the first input had a single time, or if local midnights directly follow an earlier release's dataset or a lift of the column.
The two rejected options above were the attempts. An earlier release stored nothing that tells whole days from the instants of `test_instants_keep_their_day_in_utc`.
`test_day_is_excluded_as_a_local_midnight_without_a_record_of_days` is expected to fail.

An excluded `2020-03-15T00:00+01:00` carries over as an instant, and misses a later plain `2020-03-15`. No fix was tried, for lack of time. `test_excluded_local_midnight_selects_its_later_plain_day` is expected to fail.
