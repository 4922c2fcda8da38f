# A Dask worker near its memory limit stayed paused for good

**Found by** the independent test of the data pipeline. `prepare` waited without end.

**Cause.** The worker kept up to 1 GiB of freed memory, and a paused worker counted as a worker.

**Fix.** Above half of its limit, a worker returns free memory after each task. `malloc_trim` alone freed nothing, since it leaves the top of a thread's heap; the thresholds are lowered first. An idle paused worker does not count, so the timeout of 120 s applies, and its tasks are repeated elsewhere.

**Test.** `test_worker_releases_memory_near_its_limit_and_a_paused_one_does_not_count`.

**Cost.** Such a worker faults its pages in again for each task.
