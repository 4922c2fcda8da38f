# `A2000..A2100` was refused if the first keys were integers

**Found by** the independent test of exclusions and models of commit 20c8de82, and after `--lift-exclusion` by the independent test of input in the round after commit 20c8de82. `prepare` exited with 2, and accepted the reversed rows.

**Cause.** The first rows gave the kind, and the stored type `text` stood for text keys, although fractions have it too.

**Fix.** See [key-kinds](../key-kinds.md). Ends that start with a letter need one text key, in this input or an earlier one.

**Test.** `test_text_range_needs_a_text_key` in `tests/ingest/test_whole_input_decisions.py`.

**Cost.** Reader version 6.
