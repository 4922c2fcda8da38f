# Keys in rounded scientific notation escape their exclusion (open)

**Found by.** The independent test of the clients and connectors.

**Symptom.** An excluded `123456789012` is silently included as `1.23457E+11`. Commit e7e2432 does the same.

**Cause.** The text becomes the key 123457000000, and `refuse_rounded_keys` starts at 2^53. An exact `1e+05` must stay accepted.

**Not fixed.** Not attempted, for lack of time.

**Test.** `test_respelled_key_is_excluded_or_refused` in `tests/data/test_known_exclusion_issues.py` is expected to fail.
