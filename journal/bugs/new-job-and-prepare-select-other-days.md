# A job and the next `prepare` selected different records for one day

**Found by.** The independent test of the fix for local midnights.

**Symptom.** After whole days had become local midnights, a job's `2020-01-21` excluded January 22, and the next `prepare` January 21.

**Cause.** The key file has instants in UTC, and a job's selection must depend only on the dataset hash.

**Fix.** Such a dataset records that, and a job on it is refused unless its times have an offset.
The independent test of this fix found that later datasets of plain days were refused too, as was `+00:00`. The record now needs a changed instant, and does not carry over
(`test_job_needs_no_offset_on_a_dataset_whose_keys_are_whole_days`).

**Rejected.** Writing the days to the key file was built. It makes the dataset hash depend on which readings were carried over, which `rebuild` would have to repeat.

**Test.** `test_job_needs_an_offset_where_prepare_reads_local_midnights_as_days` in `tests/data/test_local_days.py`.

**Cost.** Such a job needs offsets, or gives its exclusion to `prepare`.
