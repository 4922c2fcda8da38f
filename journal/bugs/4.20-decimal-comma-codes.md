# With a decimal comma, `2,0` was not the label or category `2`

**Found by.** The independent test of input files.

**Symptom.** 100 positives instead of 204.

**Cause.** Canonical text knew only the decimal point.

**Fix.** Cells are converted with the file's mark first. Converting in every file was rejected: it merges the code lists `1,1` and `1,10`. A released
model keeps its keys until a cold start, since its vocabulary has them.

**Test.** `test_code_with_a_zero_fraction_is_one_label_and_category` in `tests/data/test_decimal_comma.py`.

**Cost.** A pattern match on the distinct categories that have a mark.
