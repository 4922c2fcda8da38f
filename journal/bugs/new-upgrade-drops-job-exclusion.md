# Exclusions that commit 38c67b3 did not store were dropped silently

**Found by.** The independent test of the operator's tools.

**Symptom.** A job's erasure was lost, and any new value of a column turned the refusal off.

**Cause.** Only the dataset's filters were recovered, and any filter on the column counted as their repetition.

**Fix.** If such a bundle's job has exclusions, each key column counts as unrecorded. The refusal ends only if the lineage's hashes prove the
repetition, or with `--lift-exclusion`. Refusing format 1 too was tried and broke the only way to rebuild its warm starts
(`tests/compatibility/test_release_1.py`), so it keeps its documented warning, now also for jobs.

**Test.** `test_another_value_does_not_stand_for_an_unrecorded_exclusion` and the next test in `tests/data/test_exact_exclusions.py`.

**Cost.** Such a job with exclusions only by index needs the option too.
