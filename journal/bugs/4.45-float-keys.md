# `predict` wrote float keys with an exponent

**Found by.** The independent test of a run's life cycle.

**Symptom.** 120000000000 became `1.2e+11`.

**Cause.** Arrow's cast chose the notation.

**Fix.** Float and decimal keys are written without an exponent.

**Test.** `test_keys_of_a_prediction_file_keep_their_digits` in `tests/audit/test_scored_keys.py`.

**Cost.** Such keys pass through Python.
