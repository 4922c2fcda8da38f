# `worker` made a `train` directory unusable

**Found by** a reproduction of a lead of the independent tests.

**How it showed.** After `worker --data-dir RUN`, `train` refused RUN as a worker's directory.

**Cause.** The worker created its history there.

**Fix.** It refuses such a directory before it writes, as `coordinator` does.

**Test.** `test_worker_refuses_the_directory_of_train`, which failed without the fix.
