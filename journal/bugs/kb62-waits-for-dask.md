# The test suite once hung, and Dask workers did not exit (cause unknown)

**Found by** a run of the whole suite, which stopped at 99% in an unknown test.

**Cause.** Not found. The engine had four waits without a deadline: for a paused worker (10.24), a silent machine (10.25), a lock (10.26), and a scheduler that is paused or cut off.

**Fix.** Each request to the scheduler now has a timeout of 120 s, after which the command exits with 1. Whether one of the four was that hang is unknown. A worker that gets SIGTERM together with its scheduler runs only Dask's code; the guide ends the workers first.

**Test.** `test_paused_scheduler_ends_the_command`.

**Cost.** A scheduler that is busy for 120 s ends the command, which can resume.
