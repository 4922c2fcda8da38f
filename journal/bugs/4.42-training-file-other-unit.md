# A model refused its training file as another unit

**Found by.** The independent test of the weekly workflow.

**Symptom.** A column that was 100 in 70% of the rows, and else 5,000 or 10,000, was refused.

**Cause.** The magnitude of training was estimated from the levels, with the first level at its upper end.

**Fix.** `prepare` measures the magnitude of all included records with the kernel that measures new rows, and stores it in `distributions.json`. For a
released model, the estimate is an interval over both ends of the first level.

**Test.** `test_column_whose_minimum_is_its_mode_is_accepted` in `tests/data/test_training_rows.py`.

**Cost.** The last pass of `prepare` also measures each value.
