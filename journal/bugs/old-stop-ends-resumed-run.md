# An old stop on one machine let the next job take the machines of a resumed run

**Found by** the independent test of the core. A job was stopped, one machine went down, and the job was resumed on the other three. When that machine returned and another job's coordinator started, the three moved the unended run to `runs/`, instead of exiting with 2. No data was lost.

**Cause.** A machine that saw a run end speaks for those that were down. The leader kept that fact without its epoch.

**Fix.** Each machine reports the last epoch of its run. A stop counts for another machine only if that has no later one, as it does on the machine itself. A finished run has ended in every epoch.

**Test.** `test_stop_on_one_machine_does_not_end_a_later_term_on_another`.

The set-up of `test_restored_disk_of_one_of_two_voters_prevents_an_adoption` relied on this bug, to give a machine of an unended run to the next job. That machine now sees an end, and is retired before the run goes on. The test still fails if the restore marker is ignored.

**Cost.** One optional field in the answer to a probe.
