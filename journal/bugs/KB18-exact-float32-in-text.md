# A job's exact float32 digits selected nothing, with only a warning

**Found by** the review of changed tests. Reader 4 refused `100000016` if the dataset had the key `100000020`.

**Cause.** Reader 5 refused it only if the column had the type float32, and not after an export as text.

**Fix.** If such a value matches no record, the job reads the key file, and refuses it if each key can be a float32 and one has that value. A dataset of reader 5 keeps the warning, so that its runs resume.

**Test.** `test_job_refuses_the_exact_digits_of_a_float32_key_in_text` in `tests/ingest/keys/test_equal_selection.py`.

**Cost.** For such a value, the keys are read up to the first that no float32 has.
