# A new positive label switched off the check for unknown labels

**Found by** the independent test of targets and metrics. `CHGOFF` counted as 0.

**Cause.** The stored labels were found by the exact positive values, for one label and for several.

**Fix.** All stored labels of the column are known, whatever is positive now. The stored negative labels, and so the dataset hash, are as before.

**Test.** `test_a_new_label_value_is_refused_beside_a_new_positive_one` in tests/ingest/test_changed_targets.py.

**Cost.** None.
