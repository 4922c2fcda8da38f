# A job's exclusion hid those of a format 1 dataset

**Found by.** The independent test of the last data fixes.

**Symptom.** `prepare --preprocessing BUNDLE` silently included a key that the first `prepare` had excluded.

**Cause.** Any stored exclusion counted as proof that all were stored, also one of the job.

**Fix.** If the dataset has excluded records and all stored items may be the job's, `--lift-exclusion '*'` is needed. The job's items still carry over.

**Test.** `test_job_exclusion_does_not_hide_those_of_format_1`.

**Cost.** A bundle without `job_items` may need that confirmation once, although its dataset stored all exclusions.
