# A job's date selected another day among text keys

**Found by.** The independent test of the clients and connectors.

**Symptom.** With `%m.%d.%Y` and some cells `pending`, a job's 2020-03-01 excluded January 3.

**Cause.** Such a key is stored as written, and a job parsed it without the format, which no hash covers.

**Fix.** A job that compares dates refuses a key that the format reads otherwise. It can list the keys as written.

**Test.** `test_job_refuses_a_date_among_text_keys_of_another_format` in `tests/data/test_exclusion_notation.py`.
