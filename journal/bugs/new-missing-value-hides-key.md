# A global missing value hid a key from its exclusion

**Found by.** A lead of the independent tests of input files.

**Symptom.** With `--missing-value 999`, loan 999 escaped the value `999` and the range `998..1000`.

**Cause.** A missing cell had no key.

**Fix.** Values are compared before declared missing values are removed, and a key file keeps such a code. A range over it is refused. Selecting the cell was tried and undone: the range `90..` on days past due then silently excluded the missing rows too. The first version missed the padded `00999`, and the range `999..999`, which then selected more as a carried value, so that `rebuild` failed.

**Test.** The tests of a missing value in `tests/data/test_key_readings.py`.

**Cost.** That range needs `--missing-value COLUMN=999`, or a split.
