# `init` printed another job hash than its file has

**Found by** the independent test of targets and metrics. It took an excluded record; `verify --expect` then refused the right bundle.

**Cause.** The hashed job lacked `training_counts`.

**Fix.** `init` loads the text as `train` does, like `init --warm-start`.

**Test.** `test_the_job_hash_is_that_of_the_file_with_excluded_records` in tests/tuning/test_written_targets.py.

**Cost.** None.
