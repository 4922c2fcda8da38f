# A parallel replay hid lasting read errors

**Found by** the independent test of the fixes to the operator's tools. The state stayed `running`, and SIGTERM took 60 s. It was a regression of [the retries](new-parallel-replay-transient-read.md).

**Cause.** The retry loop only logged.

**Fix.** The runner reports the error. The status names it, and is `paused` if every interval waits. SIGTERM ends the wait, with a snapshot.

**Test.** `tests/audit/test_interval_read_errors.py::test_lasting_read_errors_pause_the_replay_and_allow_sigterm`.
