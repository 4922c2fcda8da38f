# A flipped archive step deleted every copy of the archive

**Found by.** The fault model listed it; the independent test of faulty hardware reproduced it.

**How it showed.** The step 300 of an archive became 301 in the leader's record. The machines stored that record, and deleted step 300.

**Cause.** Each record derives from the last one in the leader's memory, and voters compared only its order and its chain hash.

**Fix.** Three checks. The leader keeps a checksum of the record, and checks the old record after it has derived a new one, so there is no
unchecked moment; that covers every field. A voter refuses a record that drops an archive, or changes the run or the job's revisions,
against the stored record of the same epoch. A machine never deletes an archive of its own published record, whatever the retention says.

**Test.** `test_wrong_value_in_the_leader_reaches_no_disk_and_no_plan`, `test_history_that_contradicts_the_stored_one_is_not_stored` and `test_wrong_retention_deletes_no_archive`.

**Rejected.** The voters' rule across epochs: after the loss of all voters, a leader rightly continues from an older record.
