# Some keys escape their exclusion without their separators (open)

**Found by.** The independent test of the clients and connectors.

**Symptom.** An excluded `4100-5678` or `LN/2020/4100` is silently included as `41005678` or `LN20204100`. Commit e7e2432 does the same.

**Cause.** Folding keeps a separator between fewer than 9 digits, and every point, slash and brace.

**Not fixed.** Not attempted, for lack of time.

**Test.** `test_respelled_key_is_excluded_or_refused` in `tests/data/test_known_exclusion_issues.py` is expected to fail.
