# A released dataset's report had the day 32, and its job refused a range of weeks

**Found by** the independent tests of earlier releases; both were expected failures.

**The day.** Commit e7e2432 stored `20230331` as a float32. Only day 31 rounds to 32, and only day 1 to 0, so the report restores those. `20230329` and `20230328` have the same float32, so for such a dataset the report states all that is known: "between 20230327 and 20230329". A date stored in days may likewise stand for the last minutes of the day before, and the report says so. `test_released_dataset_has_a_valid_training_window` has these cases.

**The weeks.** The frozen readers took `2019-W38` for a date that is not in ISO form. Such a range now covers the days of its weeks: `test_job_on_a_dataset_of_format_1_excludes_a_range_of_weeks`.

The rest of KB50 is in [KB50](KB50-labels-and-partitions-of-old-models.md).

**Cost.** None.
