# `evaluate` refused a `--missing-value` of an excluded column

**Found by** the independent test of exclusions and models of commit 20c8de82. It exited with 2 for options that `prepare` takes.

**Cause.** The input was planned before the filter's columns were known.

**Fix.** They are passed to that plan.

**Test.** `test_evaluate_takes_the_options_of_prepare` in `tests/ingest/test_whole_input_decisions.py`.

**Cost.** None.
