# `evaluate --exclude-rows` skipped a padded note that `prepare` counts

**Found by** the independent test of input files of commit 20c8de82. It kept 598 rows, and `prepare` 599.

**Cause.** Only `prepare` called `resolve_dialect`.

**Fix.** `evaluate` calls it too.

**Test.** `test_evaluate_takes_the_options_of_prepare` in `tests/ingest/test_whole_input_decisions.py`.

**Cost.** None.
