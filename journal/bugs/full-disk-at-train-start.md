# A full or read-only disk at the start of `train` was a usage error

**Found by** the independent test of the core: `train` exited with 2, and `coordinator` and `worker` with 1.

**Cause.** The [fix for those](new-read-only-disk-at-coordinator-start.md) did not cover it.

**Fix.** The same function classifies the errors of loading the job, and of locking the run's and the machines' directories.

**Test.** The `train` cases of `test_a_disk_fault_at_a_coordinators_start_is_no_usage_error`.

**Cost.** None.
