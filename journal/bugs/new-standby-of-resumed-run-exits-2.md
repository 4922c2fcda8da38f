# The standby of a resumed run exited with 2

**Found by** the independent test of the cluster fixes. It had the job file of the leader's bundle, with an exclusion by value. It was a regression.

**Cause.** The final check compared only `values_hash`, which is empty for a bundle or backup.

**Fix.** It also accepts an equal lineage, or the result of its comparison with the leader's lineage.

**Test.** `tests/cluster/test_coordinator_succession.py::test_a_standby_with_the_job_file_of_a_resumed_bundle_reports_success`, which failed without the fix.
