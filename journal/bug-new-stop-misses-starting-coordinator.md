# A stop did not bind a standby that was loading its job

**Found by** the independent test of the cluster fixes. That standby later took over and resumed the job.

**Cause.** Every stop that the first poll of the store found counted as earlier than the process.

**Fix.** The start time is taken before the imports. A stop between that time and the first poll binds, unless this coordinator has led the stopped job. This compares two clocks, but a clock that is ahead by more than the start's duration still prevents no resume. The kernel's start time was not used, because `exec` keeps that of the shell. So a stop during the interpreter's own start still counts as earlier; the script, which waits 0.15 s, still showed the bug at a load of over 100.

**Test.** `tests/cluster/test_coordinator_succession.py::test_a_stop_during_the_start_of_a_standby_binds_it`, which failed without the fix.
