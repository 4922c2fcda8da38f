# An invalid edit was stored

**Found by.** The independent test of the commit protocol.

**Symptom.** An exclusion with which the data cursor could overflow exited 2, and then so did the original job.

**Cause.** Only the workers built the schedule, after the revision was published.

**Fix.** `check_run_settings` builds the same `Schedule` before anything is written.

**Test.** `test_coordinator_refuses_an_edit_that_the_workers_would_refuse` in `tests/cluster/control/commit/test_revisions.py`.

**Cost.** One more schedule at the start of a job with exclusions. Not timed.
