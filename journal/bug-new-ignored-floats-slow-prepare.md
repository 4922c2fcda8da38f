# Ignored float columns slow `prepare` with an exclusion (open)

**Found by.** The independent test of the last data fixes.

**Symptom.** 1 million Parquet rows with 25 float features, 25 ignored float columns and one excluded record took 23.8 s of processor time, against 2.9 s for commit e7e2432 (busy host).

**Cause.** `serialize_notation` converts each ignored float to text and matches five patterns.

**Not fixed.** It is the cost of detecting edits in `rebuild`. A path for floats was not attempted.

**Test.** `test_ignored_floats_are_not_converted_to_text` in `tests/data/test_known_upgrade_issues.py` is expected to fail.
