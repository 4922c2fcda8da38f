# `--key` hid a padded missing code from `COLUMN=`

**Found by.** The independent test of the clients and connectors.

**Symptom.** A numeric feature's `00999` was excluded as missing only without `--key`.

**Cause.** The key's kind, text, overrode the feature's.

**Fix.** `match_missing` then takes the feature's kind.

**Test.** `test_empty_value_excludes_a_padded_code_of_a_numeric_key` in `tests/data/test_exclusion_notation.py`.
