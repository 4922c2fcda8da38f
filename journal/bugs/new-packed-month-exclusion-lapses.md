# An excluded `202001` missed `2020-01`

**Found by.** The independent test of the clients and connectors.

**Symptom.** The records of that month were silently included once the column had dates. So were those of `20200315` as `03/15/2020`.

**Cause.** The value is stored as the digest of a number, which no date equals.

**Fix.** A date has its packed day and month as folded forms, so it is a variant of those keys.

**Test.** `test_packed_date_selects_its_later_spellings` in `tests/data/test_respelled_keys.py`.

**Cost.** The dates of a column with excluded keys are parsed once more.

The independent test of this fix found that `20200315` misses `3/15/20`: see `new-two-digit-year-escapes-exclusion.md`.
