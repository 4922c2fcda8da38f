# The first rows decided how a key was stored

**Found by.** The independent test of clients and connectors.

**Symptom.** `maximum = 200` excluded 2,917 records instead of 133.

**Cause.** A key whose first rows were digits kept the text `1.201`, which a job read as a fraction.

**Fix.** Key files hold exact keys for every kind, and such a column is one of numbers.

**Test.** `test_key_file_has_the_numbers_of_grouped_cells` in `tests/data/test_exact_exclusions.py`.

**Cost.** None.
