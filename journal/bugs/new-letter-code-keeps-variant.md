# Excluding `1` and `T` kept the variant `01`

**Found by.** The independent test of the last fixes to exclusions.

**Symptom.** `01` was trained, and stored as a distinct key, although no cell was `1`.

**Cause.** A regression of the flag forms: the cell `T` counted as the spelling `1`, and `01` as a variant beside `T`.

**Fix.** In the search for distinct keys, a cell has a flag form only if its own folded form belongs to no excluded key.

**Test.** `test_excluded_flag_does_not_keep_the_variant_of_another_excluded_key` in `tests/data/test_key_variants.py`.

**Cost.** None.
