# Ignored float columns slowed `prepare` with an exclusion

**Found by.** The independent test of the last data fixes.

**Symptom.** 1 million Parquet rows with 25 float features, 25 ignored float columns and one excluded record took 23.8 s of processor time, against 2.9 s for commit e7e2432 (busy host).

**Cause.** `serialize_notation` converted each ignored float to text and matched five patterns.

**Fix.** A float's form is decided by rounding it, and a float without a form is hashed as its bits.

**Test.** `tests/data/test_notation_hashes.py`, which also compares the forms with those of the texts.

**Cost.** Such a table now takes 6.7 to 7.5 s of processor time (three runs, busy host), against 30.1 s before the fix (one run) and 2.4 to 3.5 s for e7e2432, which has no pass that hashes the cells.
