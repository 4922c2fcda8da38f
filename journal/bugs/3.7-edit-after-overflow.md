# An edit did not end an overflow

**Found by.** The independent test of the commit protocol.

**Symptom.** A failed run took the edited job's hash but stayed failed. A new run of that job finished.

**Cause.** The revised record kept `failure`.

**Fix.** An edit clears it; if the overflow remains, it is found again. So an overflow is no longer the run's last head,
and readers no longer treat it as final.

**Test.** `test_edit_after_an_overflow_ends_as_a_new_run_does` in `tests/faults/test_edits.py`;
`test_edit_ends_an_overflow_and_an_export` in `tests/cluster/control/commit/test_revisions.py`.

**Cost.** A failed run's `saved_step` needs its voters, like a stopped run's. The directory of one coordinator reports
`failed` without a step.
