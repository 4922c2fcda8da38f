# A disk fault at a worker's start was a usage error

**Found by** an independent test, as a lead. `worker` exited with 2, after which systemd does not restart it.

**Cause.** Every OSError from the directory's lock became an InputError.

**Fix.** A read-only, full or failing disk exits with 1. A wrong path or permission still exits with 2.

**Test.** `tests/cluster/test_local_disk_faults.py::test_a_disk_fault_at_a_workers_start_is_no_usage_error`, which failed without the fix.
