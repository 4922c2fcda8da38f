# `--exclude-value income=` missed a declared code

**Found by.** The independent test of the weekly workflow.

**Symptom.** Rows with `-9999,00` stayed, although the model read them as missing.

**Cause.** The exclusion compared only the text.

**Fix.** It uses the number and date parsers of the features.

**Test.** `test_empty_value_excludes_a_declared_code_in_any_notation` in `tests/data/test_exact_exclusions.py`.

**Cost.** None.
