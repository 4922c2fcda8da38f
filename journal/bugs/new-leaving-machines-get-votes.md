# A later record gave votes to machines that were leaving

**Found by** the independent test of the cluster fixes. Three of five machines got SIGTERM while a job started. They exited with 0, and the job paused until `retire`.

**Cause.** [The earlier fix](new-leave-before-first-record.md) kept them out of the first record only. The second named them, because their handover had not started, or the leader had dismissed them.
The handover also read only the published record, so it detached machines that the record being written made voters. Joiners met that too, if the store was slow.

**Fix.** No record gives a new vote to a machine that has given notice, if two others stay. The handover also waits for a pending record that names a leaving machine.

**Tests.** `test_later_records_omit_machines_that_leave_before_the_first` and `test_joiner_stays_usable_while_the_store_records_its_vote`.

**Cost.** A leave during such a write waits for that record and the next.
