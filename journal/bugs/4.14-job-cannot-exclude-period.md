# A job could not exclude the key `2020Q2`

**Found by.** The independent test at scale.

**Symptom.** The job was refused as matching no record.

**Cause.** The key file has dates, and the value was compared as text.

**Fix.** The manifest has each key's kind. In a column of dates, a period stands for its days. Elsewhere it stays text, because `S12020` may be an
identifier.

**Test.** `test_exclusion_of_a_job_selects_the_same_records_next_week` in `tests/data/test_exact_exclusions.py`.

**Cost.** One digest for each day.
