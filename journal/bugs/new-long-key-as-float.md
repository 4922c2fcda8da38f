# A long excluded key returned as a float

**Found by.** A lead of the independent tests of input files.

**Symptom.** An excluded key of 17 digits did not carry over to a file that stores it as a float.

**Cause.** The float has another text, and stands for several keys, so a match could exclude other borrowers.

**Fix.** `notation.json` records whether a column had long integer keys. A rounded float in such a column is refused while it has exclusions by value.

**Test.** The last three tests in `tests/data/test_key_readings.py`.

**Cost.** An earlier release did not record that, so its exclusions on a column of floats above 2^53 must be lifted and given again.
