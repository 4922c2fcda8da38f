# The workers of a failed job left without a handover

**Found by** the independent test of a job's lifecycle. After an overflow and two leaves, `export` failed.

**Cause.** The leader released everybody in a failed state.

**Fix.** The handover no longer depends on the state.

**Test.** `tests/simulation/test_handover.py::test_failed_job_is_handed_over`. The script passes.

With `--control` it now exits with 1. The script removes every holder of a chunk, and its stopped job has three instead of two, so three of five voters leave.
That is a [known issue](new-idle-leave-removes-voters.md). With the same machines leaving, this code and commit e7e2432 behave alike: `export` works after two, and fails after three.
