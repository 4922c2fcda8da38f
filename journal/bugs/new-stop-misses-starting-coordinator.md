# A stop did not bind a standby that was loading its job

**Found by** the independent test of the cluster fixes. That standby later took over and resumed the job.

**Cause.** Every stop that the first poll of the store found counted as earlier than the process.

**Fix.** A stop between the start of the process and the first poll binds, unless this coordinator has led the stopped job. This compares two clocks, but a clock that is ahead by more than the start's duration still prevents no resume.

The first version took the time at the first import, so a stop during the interpreter's own start still counted as earlier. The kernel's start time alone is wrong too:
`exec` keeps that of the shell, so `exactring stop URL; exec exactring coordinator ...` would not resume. It is now used if the process has never had a child. Otherwise the start is
dated back by the time that the process has spent on a core or in a run queue, which leaves out the shell's waits, but also the interpreter's waits for the disk.
Without `--store` there is no standby, and the time of the import still counts.

**Test.** `tests/cluster/test_coordinator_succession.py::test_a_stop_during_the_start_of_a_standby_binds_it`, which failed without the fix. `tests/cli/test_start_time.py` covers the start time.
