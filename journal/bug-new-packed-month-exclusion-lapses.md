# An excluded `202001` misses `2020-01` (open)

**Found by.** The independent test of the clients and connectors.

**Symptom.** The records of that month are silently included once the column has dates. Commit e7e2432 does the same.

**Cause.** The value is stored as the digest of a number, which no date equals.

**Not fixed.** Not attempted, for lack of time.

**Test.** `test_respelled_key_is_excluded_or_refused` in `tests/data/test_known_exclusion_issues.py` is expected to fail.
