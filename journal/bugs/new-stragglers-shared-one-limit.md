# The tasks of a silent Dask worker shared one limit of repetitions

**Found by.** Reading the engine, after a run of the whole suite had once hung near its end. A new test reproduces a hang; that it was the same one is not known.

**Symptom.** A worker is paused while it has six tasks, and one other is idle. Three are repeated, and the command then waits five minutes, until Dask removes the worker.

**Cause.** A repetition gives one task to each idle worker, and a stage had at most three of them. The existing test needed up to three: the running task, a queued one,
and a result that was not yet downloaded. On a loaded host, a copy whose result was still in transit could use up another.

**Fix.** The limit and the growing timeout now count the copies of each task, and the tasks with the fewest go first. Raising the limit would only have moved the failure.

**Another candidate for that hang.** In about a dozen restarts of a local cluster, nine Dask workers never exited after a SIGTERM that their scheduler got at the same time; the one whose stack was read
waited in asyncio's cancellation of its tasks. The guide's script ended its cluster that way, and its test read the script's output from pipes, which such a worker keeps open.
The guide now stops the workers first, and the test writes to a file and kills the script's process group.
