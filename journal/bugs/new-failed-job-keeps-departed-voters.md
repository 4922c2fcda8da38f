# A failed job could not be exported after most voters had left

**Found by** a rerun of the script for [the handover of a failed job](1.6-failed-job-skips-handover.md). Three of five voters left at once with exit code 0, and `export` then said that the head was unknown.

**Cause.** The [rule that an idle job keeps its voters](new-idle-leave-removes-voters.md) also covered failed jobs, for which the last release had not promised it.

**Fix.** That part is undone: if most voters leave a failed job at once, a record replaces them. If they leave in turn, they keep their votes, as in a paused job.

**Test.** `tests/simulation/test_handover.py::test_failed_job_stays_readable_after_most_voters_leave_at_once`.
