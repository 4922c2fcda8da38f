# A warm start accepted an exclusion with a late `from_step`

**Found by.** The independent test of clients and connectors.

**Symptom.** A copied job file trained on the erased loan until that step.

**Cause.** The check of the parent's exclusions ignored `from_step`.

**Fix.** Only exclusions from step 1 count. A job on a released dataset stays accepted, so that it can resume.

**Test.** `test_warm_start_needs_an_exclusion_from_the_first_step` in `tests/audit/test_job_exclusions.py`.

**Cost.** None.
