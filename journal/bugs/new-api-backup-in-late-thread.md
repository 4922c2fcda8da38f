# The API could not read a backup after the main thread had returned

**Found by** the independent test of the operator's tools. `api.export` raised `RuntimeError`.

**Cause.** The check of a backup's shards used the standard executor, as in [the earlier bug](6.39-api-after-main-thread.md).

**Fix.** It uses `ThreadExecutor`. The remaining standard executors run only in workers.

**Test.** `tests/cluster/coordinator/test_backup_revisions.py::test_a_thread_reads_a_backup_after_the_main_thread_has_returned`.
