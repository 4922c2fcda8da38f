# A Dask client that failed to start could deadlock the next one

**Found by** a CI run that never ended. One process had stopped in `test_unusable_scheduler_options_are_named`. A loop over that test's calls, with random thresholds of the garbage collector, hung in 4 of 4 processes.

**Cause.** After an invalid `--scheduler`, Dask leaves its client open, in a reference cycle. `Client.__del__` closes it, and for that takes `LoopRunner._lock`, which is not reentrant. If the collection occurs while the same thread starts another client, it already holds that lock. So a program that corrected the address and called the Python API again could hang.

**Fix.** `_SchedulerClient` closes itself when its start fails, and has no finalizer, which also covers a `close` that timed out. The loop then ended in 4 of 4 processes. CI now ends a test after 25 minutes and prints the stacks of its threads, because the hung run had named no test.

**Test.** `test_failed_start_leaves_no_client_for_the_garbage_collector_to_close`.

**Cost.** None.
