# A job's range stored no count

**Found by** the independent test of exclusions and models of commit 20c8de82. It selected 10 of 100 records in the next week, without the warning.

**Cause.** Only values had a count, and none beside an empty value.

**Fix.** That of [11.8](11.8-equal-job-counts-merge.md).

**Test.** `test_count_of_a_job_is_that_of_its_records` in `tests/ingest/keys/test_carried_counts.py`.

**Cost.** None.
