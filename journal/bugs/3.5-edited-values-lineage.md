# An added value without records was not carried over

**Found by.** The independent test of the commit protocol.

**Symptom.** A customer without records this week was added to an exclusion. The next week excluded 50 records instead
of 100.

**Cause.** The job hash covers records, not values, and the first lineage of a job hash was never replaced.

**Fix.** Each start merges its lineage into the stored one, and publishes the result. It is a union, because a copy of
the dataset may lack its own exclusions' file. The job file's values are stored apart, so that removing one is refused
by column.

**Test.** `test_value_without_records_survives_an_edit_and_a_damaged_lineage` in `tests/cli/test_job_edits.py`;
`test_merged_lineage_has_every_value_of_every_start` in `tests/cluster/control/commit/test_revisions.py`.

**Cost.** A run whose lineage changed counts as not exported.
