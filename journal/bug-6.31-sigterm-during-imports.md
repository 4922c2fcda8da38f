# SIGTERM during a worker's imports killed it

**Found by** the journal of the fault tests. `worker` died by the signal, without a handover.

**Cause.** The handler was installed after the imports of the command line and the supervisor.

**Fix.** The command line's package blocks SIGTERM before its first import of the product. The supervisor unblocks it once it can hand the disk over. The interpreter's own start has no handler, which Python code cannot change.

**Test.** `tests/cli/test_planned_leaves.py::test_sigterm_during_the_imports_ends_a_worker_with_code_0`. The script signals 0.05 s after the start, and failed on a host with a load of 30. The test sends the signal from the import of the command line's library instead.
