# `predict` replaced tables that only resembled its output

**Found by** the independent test of input. A CSV file whose last column was `prediction_date`, and earlier scores with an added `decision` column, were replaced with exit code 0.

**Cause.** A regular expression checked only the last name of a CSV header, or one key of a Parquet footer, which other programs copy.

**Fix.** `earlier_outputs.py` checks the columns: the last before the reasons is a score, and in CSV every other is quoted. A Parquet output records its `column_count`. A copy with the same columns and other rows still counts as an output.

**Test.** The last three tests of `tests/scoring/test_replaced_outputs.py`.

**Cost.** None.
