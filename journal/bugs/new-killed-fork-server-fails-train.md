# Three killed fork servers ended `train`

**Found by** the independent test of the cluster. `train` exited with "a fork server fails at every start" after SIGKILL of three starting servers in a row.

**Cause.** A regression of 5435d5c5: each end of the server's socket counted as a failed start.

**Fix.** As for workers, a death by signal does not count. `ProcessGroup` passes on the exit code of a server that it collects.

**Test.** `test_a_death_by_signal_is_not_a_failed_start`.

**Cost.** A server that a signal kills at every start is restarted without limit, as a worker is.
