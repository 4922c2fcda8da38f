# An altered column name in `exclusions.json` raised `KeyError`

**Found by.** The fuzz test of reused preprocessing.

**Symptom.** With `gRade` for `grade` in the file, `prepare --preprocessing` ended with a traceback.

**Cause.** The check that the column exists normalized the name, and the look-up of its cells did not.

**Fix.** Such a file is refused as altered, as is such a `lineage.json` of a bundle. Normalizing the name would hide the damage, because each digest
depends on it.

**Test.** `test_an_edited_file_of_reused_preprocessing_is_refused_or_used` in `tests/fuzz/test_fuzz_prepare.py`.

**Cost.** None.
