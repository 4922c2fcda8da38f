# `--column-names` split `52,31;4,75;1` at its commas

**Found by** the independent test of input files of commit 20c8de82. `prepare` refused the labels, and `predict` scored wrong values.

**Cause.** The comma won a tie in the first line's field count.

**Fix.** The first 100 records break the tie. If they do not, the other separator wins if each comma is decimal or precedes a space.

**Test.** `test_given_column_names_find_the_separator` in `tests/ingest/test_whole_input_decisions.py`.

**Cost.** Reader version 6.
