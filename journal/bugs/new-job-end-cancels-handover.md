# The end of the job cancelled a handover

**Found by** the independent test of the cluster. With `worker --exit-when-done`, a `stop` during a handover made the leaving machines exit 0 at once. Five archives had no other copy.

**Cause.** `Done` released a worker that had received SIGTERM, and its supervisor then skipped the copies. The receivers exited on `Done` too.

**Fix.** The leader sends no `Done`, and does not exit, while machines hand over to at least two that stay. A worker that received SIGTERM first ends as a leaving one.

**Test.** `tests/simulation/test_overlapping_leaves.py::test_no_worker_is_told_to_exit_during_a_handover`.

**Cost.** With `--exit-when-done`, the processes exit only after a handover that is under way.
