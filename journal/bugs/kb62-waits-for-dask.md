# The test suite once hung, and Dask workers did not exit

**Found by** a run of the whole suite, which stopped at 99% in an unknown test.

**Cause of the workers' hang.** It is in Dask. We sent SIGTERM to a scheduler and its workers at once, with distributed 2026.11.0 on a loaded host, and waited 50 s:

| Cluster | Rounds | A worker with `--no-nanny` stayed | A worker with a nanny stayed | `prepare` |
|---|---|---|---|---|
| No process has imported exactring | 5 | 3 | 0 | |
| `prepare --scheduler` is running | 4 | 4 | 0 | Exited with 1 within a second |

So no change here can end such a worker, and no command waits for it. The guide uses nannies, and ends the workers first.

**Cause of the suite's hang.** Not reproduced. The likeliest is such a worker, [whose pipe a test read](new-stragglers-shared-one-limit.md). That test now writes to a file, and all tests end their Dask processes with SIGKILL.
The engine also had four waits without a deadline: for a paused worker (10.24), a silent machine (10.25), a lock (10.26), and a scheduler that is paused or cut off.

**Fix.** Each of those has a deadline. A request to the scheduler has 120 s, after which the command exits with 1.

**Test.** `test_paused_scheduler_ends_the_command`.

**Cost.** A scheduler that is busy for 120 s ends the command, which can resume.
