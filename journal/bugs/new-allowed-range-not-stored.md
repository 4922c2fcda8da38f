# A range that was allowed in training was refused afterwards

**Found by.** The independent test of the clients and connectors.

**Symptom.** After `--preprocessing --allow-unknown rate`, `evaluate` refused the same file.

**Cause.** Reused preprocessing has the range of the cold start.

**Fix.** The stored minimum and maximum of the new records extend it.

**Test.** `test_range_that_was_allowed_in_training_is_accepted` in `tests/data/test_training_rows.py`.

**Cost.** None.
