# The category `.500` was not the category 0.5

**Found by.** The comparison of CSV and Parquet exports of one table.

**Symptom.** DuckDB writes a `DECIMAL(3,3)` as `.500`. As a category, its CSV file had another dataset hash than its Parquet file, and a model of one scored the other's rows as unknown.

**Cause.** Canonical text removed trailing zeros only after a leading digit.

**Fix.** Reader version 4 gives such a cell its leading zero, in categories and labels. Models of earlier releases keep their keys.

**What failed.** The first version also rewrote excluded values. A comparison of 128 combinations of options before and after showed that an excluded `.5` then kept its embedding row in an earlier release's vocabulary. Only cells of files are rewritten now.

**Test.** `test_fraction_without_a_leading_zero_is_its_number` and the next four in `tests/data/test_writer_spellings.py`.

**Cost.** One more pattern match on distinct categories that have a point (not timed). `.1` and `.10` are one key, as `0.1` and `0.10` are.
