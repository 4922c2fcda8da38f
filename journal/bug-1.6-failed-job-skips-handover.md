# The workers of a failed job left without a handover

**Found by** the independent test of a job's lifecycle. After an overflow and two leaves, `export` failed.

**Cause.** The leader released everybody in a failed state.

**Fix.** The handover no longer depends on the state.

**Test.** `tests/simulation/test_handover.py::test_failed_job_is_handed_over`. The script passes.
