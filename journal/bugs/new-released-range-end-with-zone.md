# A released job file with the range end `2024-01-13Z` no longer loaded

**Found by.** A lead of the independent test of the last data fixes, then reproduced.

**Symptom.** Commit e7e2432 compared it as text. Loading the job on the same dataset raised InputError.

**Cause.** A regression: that text became a date, also in the check of the released comparison, which refuses dates that are no ISO bounds.

**Fix.** That check skips a day with a zone, the only spelling that `parse_date` has gained since.

**Test.** `test_released_job_file_loads_a_range_end_with_a_zone_suffix` in `tests/data/test_released_exclusions.py`.

**Cost.** None.
