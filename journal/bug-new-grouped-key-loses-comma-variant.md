# An excluded `1 500` misses `1,500` after a decimal-comma file (open)

**Found by.** A lead of the independent test of the last data fixes, then reproduced.

**Symptom.** Next week's comma-separated file, in which no number shows a decimal mark, has the key as `1,500`. Its record is included.

**Cause.** Probably that the stored decimal comma makes the cell the key `1.5`. If the new file shows a decimal point, it is excluded.

**Not fixed.** There was no time to test a fix.

**Test.** `test_excluded_key_with_a_space_selects_its_comma_spelling` in `tests/data/test_known_upgrade_issues.py` is expected to fail.
