# A job's exclusion hid a false erasure of `prepare` from `rebuild`

**Found by** the check of the open leads.

**Symptom.** The lineage claimed that `prepare` had excluded a key. The job excluded its index from step 41 of 40, so it was trained, and `rebuild` exited with 0.

**Cause.** Every item was compared with the records that the dataset or the job excludes.

**Fix.** An item of the dataset must select only records that `prepare` excluded. A key column of format 2 keeps the earlier comparison, because its items may be the job's.

**Test.** `test_a_job_exclusion_does_not_prove_one_of_the_dataset` in tests/audit/test_rebuilt_exclusions.py.

**Cost.** A second comparison of the chunks in which a job's value selects a record. It was not timed.
