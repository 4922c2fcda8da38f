# A second excluded value ended the rounding check of an earlier release's key

**Found by.** The independent test of the latest fixes.

**Symptom.** An earlier release excluded a key of 12 digits. The next week lacked that record and excluded `7` too. In the third week the key returned as `7.56547E+11`, and was silently included.

**Cause.** An earlier release did not store whether an excluded key is long. That was inferred from the absence of stored readings, so any new reading of the column ended the check.

**Fix.** The first dataset that inherits such keys stores the shapes of long keys for their column.

**Test.** `test_other_value_does_not_end_the_rounding_check_of_a_released_key` in `tests/data/test_respelled_inputs.py`.

**Cost.** Such a column refuses rounded keys until it is lifted, also if the inherited keys are short. The changelog already said so.
