# An excluded number missed `$ -` and quoted cells

**Found by.** The independent test of the clients and connectors.

**Symptom.** An excluded balance of 0 did not carry over to an accounting format.

**Cause.** `encode_keys` lacked two spellings that `parse_numbers` accepts.

**Fix.** It has them.

**Test.** `test_excluded_zero_matches_each_spelling_of_a_number` in `tests/data/test_exclusion_notation.py`.

**Cost.** None.
