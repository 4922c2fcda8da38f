# A rebuilt dataset kept a sample of its job

**Found by** the independent test of the operator's tools. The next week after it warned of a loss that had not happened.

**Cause.** `subtract_items` kept only the last of two samples with different counts.

**Fix.** It merges them without their counts. New bundles have one sample for each column ([11.8](11.8-equal-job-counts-merge.md)).

**Test.** `test_dataset_items_lack_each_sample_of_a_job` in `tests/ingest/keys/test_carried_counts.py`.

**Cost.** None.
