# `--weight-scale` carried over to another weight column

**Found by.** A lead of the independent tests, reproduced with the test below.

**Symptom.** `prepare --preprocessing DIR --weight other` multiplied the new column by the factor of the old one.

**Cause.** The factor was inherited with the value rules.

**Fix.** From reader version 4 on, it is inherited only with its column.

**Test.** `test_weight_scale_carries_over_only_with_its_column` in `tests/data/test_misread_inputs.py`.

**Cost.** None.
