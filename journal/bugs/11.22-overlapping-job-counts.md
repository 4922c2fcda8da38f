# A value in two exclusions of a job counted twice

**Found by** the independent test of exclusions and models of commit 20c8de82. Each later week warned of a loss, and refused a stray key.

**Cause.** The counts were summed.

**Fix.** That of [11.8](11.8-equal-job-counts-merge.md). A count that is already too high ends when the exclusions are restated.

**Test.** `test_count_of_a_job_is_that_of_its_records` in `tests/ingest/keys/test_carried_counts.py`.

**Cost.** None.
