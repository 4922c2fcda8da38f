# A preloaded Dask worker was accepted after an upgrade of its files

**Found by** the independent test of the data pipeline. It ran the earlier release's modules.

**Cause.** The files were hashed at the first command.

**Fix.** They are hashed when a process that has Dask imports the package, and compared again at the start of each command.

**Test.** `test_worker_that_was_upgraded_after_its_start_is_refused`.

**Cost.** Each worker hashes the source files once for each command.
