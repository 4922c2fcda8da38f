# A repeated `prepare` kept a withdrawn exclusion

**Found by.** The independent test of input files.

**Symptom.** The next week lost 500 of 2,000 records.

**Cause.** Replacing a dataset of the same hash left the files that the new one lacks.

**Fix.** They are deleted, locally and in an object store.

**Test.** `test_repeated_prepare_deletes_a_withdrawn_exclusion` in `tests/data/test_exact_exclusions.py`.

**Cost.** None.
