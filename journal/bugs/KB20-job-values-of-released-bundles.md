# `rebuild` confused the exclusions of `prepare` and of the job

**Found by** the independent tests of earlier releases; both cases were expected failures.

**Cause.** Up to reader version 3, a bundle has one list of values for both. `rebuild` gave the job each value that selects a record that only the job excludes.

**Fix.**

- That allowance also applied to reader version 4 with format 2, whose bundles do name the job's values. It no longer does.
- If `prepare` had a filter on a column, one of that column's values must be its own. Otherwise the exit code is 4.
- A value that selects only the stored key of a cell like `+1100` was dropped from the rebuilt dataset, so its borrower could return a week later. It now stays if it selects an excluded cell, if the filters' `value_count` needs it, or if it may have been carried over.

**No fix exists** for a value of such a bundle that selects no included cell. Let `prepare` exclude A and X, and the job B and Y, where X and Y match nothing. Swapping X and Y gives the same dataset, job, counts and merged digests.
So the rebuilt dataset keeps both, and a week that is prepared from it excludes both, as one that is prepared from the bundle does.

**Test.** `test_a_job_exclusion_does_not_prove_one_of_the_dataset` and `test_a_filter_of_reader_3_needs_an_item_that_is_not_the_jobs` in tests/audit/test_rebuilt_exclusions.py, and `test_an_item_that_selects_a_key_but_not_its_cell_is_the_datasets` in tests/compat/test_frozen_rebuild.py, beside the open case.

**Cost.** None.
