# An excluded row with an invalid byte was refused

**Found by.** The independent test of clients and connectors.

**Symptom.** Exit code 2 despite `--exclude-rows`.

**Cause.** A block was validated before its rows were selected.

**Fix.** With exclusions, the error waits until the row is known to be included.

**Test.** `test_only_an_excluded_row_may_have_invalid_bytes` in `tests/data/test_exact_exclusions.py`.

**Cost.** A column with such a byte is decoded in Python, for that block.
