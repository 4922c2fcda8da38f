# A job's exclusion of `+254700000007` did not carry over

**Found by.** The independent test of input files.

**Symptom.** The next `prepare` excluded no record, without a message.

**Cause.** The key file had the number, and the next `prepare` hashed the cell's text.

**Fix.** Key files, values and digests all hold the key of `encode_keys` (see [the design](../exact-exclusions.md)).

**Test.** `test_exclusion_of_a_job_selects_the_same_records_next_week` in `tests/data/test_exact_exclusions.py`.

**Cost.** `1,007` and `1007` are one key even if a file has both.
