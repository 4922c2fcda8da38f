# `verify --expect JOB_HASH` did not say that the weights are unconfirmed

**Found by.** A lead of the independent tests, then reproduced.

**Symptom.** Its list of what is not verified omitted the weights and steps, which the job hash does not cover.

**Cause.** The job hash became valid for `--expect` after those notes were written.

**Fix.** It says so, unless another hash or a trusted signature covers them.

**Test.** `test_verify_says_that_the_job_hash_does_not_cover_the_weights` in `tests/audit/test_altered_fields.py`.

**Cost.** None.
