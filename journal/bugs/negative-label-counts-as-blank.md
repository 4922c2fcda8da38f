# `rebuild` took a label like `+` for an erased cell

**Found by** the independent review of changed tests. With any exclusion on the label's column, hidden records of the negative class `+` passed with a warning.

**Cause.** Only the positive values of a single label were exempt from the placeholders.

**Fix.** No value that the manifest has for a target is a placeholder in that column, in any format.

**Test.** `test_a_negative_label_is_no_placeholder` in tests/audit/test_unrecorded_input.py.

**Cost.** A record that was excluded by its label cannot be erased by writing a class there.
