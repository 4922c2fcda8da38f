# A `--date-format` kept the embedding row of an excluded ISO date

**Found by.** The independent test of the last data fixes.

**Symptom.** A job excluded the category `2020-03-01`, and the next input lacked its rows. With `--date-format %d/%m/%Y`, the vocabulary kept it.

**Cause.** Only the given patterns were looked up, although ISO dates stay valid beside them.

**Fix.** The ISO spelling is looked up too, unless the pattern is `%Y-%d-%m`.

**Test.** `test_date_format_erases_only_the_embedding_row_of_the_excluded_day` in `tests/data/test_exact_exclusions.py`.

**Cost.** None.
