# A rebuilt dataset made a job skip its exclusions

**Found by.** The independent test of the weekly workflow.

**Symptom.** One job file and one dataset hash gave two weights hashes, and an erased loan was trained on.

**Cause.** `rebuild` wrote the bundle's exclusions, the job's included, to the unhashed `exclusions.json`. A job did not search for values that this
file listed.

**Fix.** A job always matches its whole exclusion against the hashed key file. The unhashed file decides only whether a value without a record is
reported. A bundle marks its `job_items`, which `rebuild` leaves out. An earlier bundle has no such mark: there `rebuild` can drop only the columns on
which a cold start had no exclusion, which affects what carries over but no step.

**Test.** `test_unhashed_exclusions_do_not_change_the_records_of_a_job` in `tests/data/test_exact_exclusions.py`; the first test in
`tests/audit/test_job_exclusions.py`.

**Cost.** A job that repeats an exclusion of `prepare` reads the key column.
