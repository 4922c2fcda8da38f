# A replaced leader printed its old step when it exited

**Found by.** The independent test of the commit protocol.

**Symptom.** After SIGTERM, it printed a step below the published one, while its HTTP status had null.

**Cause.** The last status skipped the confirmation by the voters.

**Fix.** It names a step if the voters confirm it, or if they confirmed the leader after the signal and it has published
since. The second case keeps the step when the workers exit at the same time.

**Test.** `test_leader_without_voters_prints_no_step_when_it_exits` in `tests/cli/test_job_edits.py`.

**Cost.** A coordinator whose workers are gone prints no step.
