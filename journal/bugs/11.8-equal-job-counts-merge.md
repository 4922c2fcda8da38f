# Two exclusions of a job with equal counts lost one count

**Found by** the independent test of exclusions and models of commit 20c8de82. 18 of 24 records were selected in the next week, without the warning.

**Cause.** Each exclusion stored its count in a `sample` item, and equal items merged.

**Fix.** A job stores one `count` item for the union of a column's values, and one for each range. A merge keeps the larger. Counts alone do not change the lineage of a run that 20c8de82 began.

**Test.** `test_count_of_a_job_is_that_of_its_records` in `tests/ingest/keys/test_carried_counts.py`.

**Cost.** A new kind of item. Bundles of 20c8de82 keep their counts.
