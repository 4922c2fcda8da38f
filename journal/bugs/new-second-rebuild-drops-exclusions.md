# A second `rebuild` dropped the dataset's exclusions

**Found by** the independent test of the audit fixes. It was a regression.

**Symptom.** After training on a rebuilt dataset, `rebuild` of that bundle wrote no `exclusions.json`. `prepare --preprocessing` then included an erased record again.

**Cause.** To remove the job's items from a bundle without `job_items`, `rebuild` kept only the columns of the lineage's filters, in every bundle. The lineage of a rebuilt dataset has no filters.

**Fix.** It infers a job's items only on key columns of formats 1 and 2, if the job has exclusions, and not if the dataset has excluded records that no recorded option explains.

**Test.** `test_a_second_rebuild_keeps_the_exclusions` in tests/audit/test_rebuilt_exclusions.py.

**Cost.** None.
