# A successor with an earlier job file exited with 0

**Found by** the independent test of the cluster fixes. A follower with `--exit-when-done` took over an edited run, and reported weights that were not those of its job file.

**Cause.** Only a coordinator that still followed compared the final record with its job.

**Fix.** A former follower makes the same comparison, after the workers and the store have the job's outcome.

**Test.** `tests/cluster/test_coordinator_succession.py::test_a_successor_with_an_earlier_job_file_does_not_report_success`, which failed without the fix.
