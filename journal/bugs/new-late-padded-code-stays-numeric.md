# `007` after a non-breaking space left its column numeric

**Found by** the independent test of input in the round after commit 20c8de82. It did so only after the first 1,024 rows.

**Cause.** The scan's check for leading zeros skipped only plain spaces.

**Fix.** It skips what the parsers strip.

**Test.** `test_late_codes_make_a_feature_categorical` in `tests/ingest/test_whole_input_decisions.py`.

**Cost.** Reader version 6.
