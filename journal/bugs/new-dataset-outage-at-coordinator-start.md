# An outage of the dataset's mount at a coordinator's start was a usage error

**Found by** the independent test of the operator's tools.

**How it showed.** While the dataset's manifest gave EIO, `coordinator` exited with 2, after which systemd does not restart it.

**Cause.** The [fix for the coordinator's own disk](new-read-only-disk-at-coordinator-start.md) did not cover the loading of the job.

**Fix.** The same function classifies the errors of loading the job file, its dataset, and a bundle or backup.

**Test.** `test_an_outage_of_the_dataset_at_a_coordinators_start_is_no_usage_error`, whose two outages failed without the fix.

A later independent test found the same exit code for a vocabulary, the notation and the distributions, which are copied afterwards. That copy is now
classified too (`tests/cli/test_restarts_without_data.py`, whose three cases failed without it).
