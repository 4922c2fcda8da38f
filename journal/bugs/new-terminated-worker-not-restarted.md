# A worker process that alone got SIGTERM was not restarted

**Found by** the independent test of the operator's tools. The job stayed paused below `--min-workers`.

**Cause.** The supervisor took exit code 0 for the end of the job.

**Fix.** A worker process exits with 0 only at the end of the job.

**Test.** `tests/cli/test_planned_leaves.py::test_worker_process_that_alone_gets_sigterm_is_restarted`. The script passes.
