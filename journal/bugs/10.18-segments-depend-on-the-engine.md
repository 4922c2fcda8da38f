# `evaluate --by` gave other segments as tasks than in one pass

**Found by** the independent test of the data pipeline. `1.000` and `1000` were two segments in one pass, and one as tasks.

**Cause.** Such a column gave no notation evidence, so one pass read it with the decimal mark that was known so far.

**Fix.** Every column that scoring reads gives evidence, like a category.

**Test.** `tests/scoring/test_segment_notation.py`.

**Cost.** One pass reads ahead if such a column has cells like `1.000` before any file shows its mark.
