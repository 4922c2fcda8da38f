# A released job file with the range end `2024-01-13Z` no longer loads (open)

**Found by.** A lead of the independent test of the last data fixes, then reproduced.

**Symptom.** Commit e7e2432 compared it as text. Loading the job on the same dataset now raises InputError.

**Cause.** A regression: that text now counts as a date, also in the check of the released comparison, which refuses dates that are no ISO bounds.

**Not fixed.** There was no time to test a fix.

**Test.** `test_released_job_file_loads_a_range_end_with_a_zone_suffix` in `tests/data/test_known_upgrade_issues.py` is expected to fail.
