# `--date-format %Y-%W` made every week January 1

**Found by.** A lead of the independent tests, reproduced with the test below.

**Symptom.** All weeks of a year had one level, and an exclusion of one week selected the whole year.

**Cause.** `strptime` ignores `%W` and `%U` without a weekday.

**Fix.** Reader version 4 reads the first day of the week, also for `%G-%V`. An excluded week covers its days.

**Test.** `test_week_without_a_weekday_is_its_first_day` in `tests/data/test_date_formats.py`.

**Cost.** None.
