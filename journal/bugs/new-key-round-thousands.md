# The key `12.000` was stored as 12

**Found by.** The independent test of clients and connectors.

**Symptom.** A job's range excluded other records.

**Cause.** The canonical text dropped `.000` whatever the decimal mark.

**Fix.** Key files hold the keys of `encode_keys`.

**Test.** `test_key_file_has_the_numbers_of_grouped_cells` in `tests/data/test_exact_exclusions.py`.

**Cost.** None.
