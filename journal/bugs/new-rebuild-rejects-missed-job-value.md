# `rebuild` rejected an honest bundle whose job had a value without a match

**Found by** the independent test of the data fixes. It was a regression of the new check of a lineage's exclusions.

**Symptom.** A job of commit e7e2432 excluded `"+254700000007"`, which matched no key and gave a warning. `rebuild` of its unaltered bundle exited with code 4.
So did a job on a dataset of format 2 with `maximum = "inf"`, which it compares as text.

**Cause.** The check compared a job's exclusions with the raw cells, as `prepare` does. A job compares them with the key file.

**Fix.** On a column where the job may have an exclusion, a trained record is a mismatch only if both comparisons select it. If only that of `prepare` does,
`rebuild` succeeds and names the record in `warnings`. Skipping a job's items would have accepted an erasure that never happened.
The new test also showed the reverse gap, a false claim that only the key file matches, so recorded `job_items` are always compared with that file.

**Test.** `test_a_job_value_is_checked_as_the_job_compared_it` in tests/audit/test_rebuilt_exclusions.py.

**Cost.** One more read of each key file that the job has an exclusion on. After a missed value, another one, and one byte for each record. Not timed.
