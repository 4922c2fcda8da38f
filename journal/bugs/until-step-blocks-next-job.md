# The next job refused all machines after `--until-step`

**Found by** the independent test of the last cluster fixes, which kills the coordinator at the first `stopped` status, with 60 ms of delay to the workers. The next job ended all three with exit code 2.

**Cause.** Unlike the last step and a `stop`, the end at `--until-step` was in no record. Machines learned of it only from `Done`, which also waits for the last copies, backup and validation.

**Fix.** A record has its leader's `until_step`, so the publication of that step ends the run, as that of a stop does. The [wait of a read](new-finished-before-machines-know.md) for one machine to store the publication now covers every record that ends a run.

**Tests.** `test_a_reader_sees_until_step_only_after_a_machine_has_stored_the_end`, which fails without either part, and `test_published_until_step_ends_the_run_without_done`.

**Cost.** One optional field in the record. A read at the moment of a stop waits for one write, and for at most the read timeout.
