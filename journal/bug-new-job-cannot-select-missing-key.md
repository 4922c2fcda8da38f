# An exclusion cannot select some missing keys (open)

**Found by.** A lead of the independent tests, then reproduced.

**Symptom.** A job's value `UNK` or `-1` matches no record if it is a `--missing-value`, nor does `""`, although `prepare` selects all three. A date that is a `--missing-value` matches none in `prepare` either. `""` beside other values was dropped silently.

**Cause.** A key file has an empty line for a missing key, and also for an excluded record. Dates are compared after missing values are removed.

**Fix in part.** A job now reports `""`, as it does other values without a match.

**Not fixed.** Selecting these cells was not attempted. Keeping every code in the key file would put `-1` into ranges. Selecting by `""` would let a stray empty string, which released jobs ignore, exclude every record without a key in all later weeks.

**Test.** `test_job_reports_an_empty_value_that_selects_no_record` in `tests/data/test_known_data_issues.py`. `test_job_selects_the_missing_key_that_prepare_selects` and `test_value_selects_a_date_that_is_a_missing_value` are expected to fail.
