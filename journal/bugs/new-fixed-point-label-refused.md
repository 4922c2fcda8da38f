# The label 1.000 was refused beside decimal commas

**Found by.** The independent test of the fixes to input files.

**Symptom.** Labels `0.000` and `1.000` in a file with decimal commas were refused as not binary. Commit e7e2432 accepted them.

**Cause.** Reader version 4 reads labels with the file's decimal mark, so `1.000` was 1000.

**Fix.** Without `--positive-label`, `1.000` is 1 if all labels of its chunk are `0.000` or `1.000`. Beside `0` and `1` it is still refused, since it may be a total.

**Test.** `test_binary_labels_with_three_decimals_are_read_beside_decimal_commas` in `tests/data/test_training_rows.py`.
