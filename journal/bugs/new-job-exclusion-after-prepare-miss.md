# A job skipped a value that `prepare` had missed

**Found by.** The independent test of the operator's tools.

**Symptom.** `1007` missed `+1007` in `prepare`, and the job then trained on it.

**Cause.** The two routes compared different forms, and the job trusted the unhashed list.

**Fix.** That of 4.1 and 4.3.

**Test.** `test_unhashed_exclusions_do_not_change_the_records_of_a_job` in `tests/data/test_exact_exclusions.py`.

**Cost.** Such a released job now has the hashes that it has without `exclusions.json`.
