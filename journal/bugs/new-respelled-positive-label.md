# Another spelling of a positive label counted as negative

**Found by.** The independent test of the clients and connectors.

**Symptom.** With `--positive-label 03`, another file's `3` was negative, as was `True` with `--positive-label 1`.

**Cause.** Labels are compared as keys, and only a difference in letter case was refused.

**Fix.** Reader version 4 also refuses a label that differs from a positive one only in leading zeros or a plus sign, or as `true` from `1` and `false` from `0`. The message says to pass both. It is not counted as positive, because `03` and `3` may be different codes.

**Cost.** If they are different codes, one must be renamed in the input.

**Test.** `test_respelled_positive_label_is_not_negative` in `tests/data/test_respelled_inputs.py`.
