# A disk fault at a coordinator's start was a usage error

**Found by** a reproduction of a lead of the independent tests.

**How it showed.** On a read-only disk `coordinator` exited with 2, after which systemd does not restart it.

**Cause.** The [fix for `worker`](new-read-only-disk-at-worker-start.md) did not cover it.

**Fix.** Both use one function, and exit with 1.

**Test.** `test_a_disk_fault_at_a_coordinators_start_is_no_usage_error`, which failed without the fix.
