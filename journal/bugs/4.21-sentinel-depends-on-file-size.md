# `--missing-value 9,999` also matched 9999, but only in large files

**Found by.** The independent test of input files.

**Symptom.** One file and six files of the same rows had different hashes.

**Cause.** A chunk without marks, or one that was already parsed, assumed a decimal point.

**Fix.** The mark of a missing value never depends on the chunk.

**Test.** `test_missing_value_does_not_depend_on_the_cells_of_a_chunk` in `tests/data/test_decimal_comma.py`.

**Cost.** Such a value may cause a search for the mark.
