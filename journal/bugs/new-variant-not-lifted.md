# The new kinds of variant could not be lifted

**Found by.** The independent test of the fixes to exclusions. No release had it.

**Symptom.** An excluded `1.2` also excluded the next week's `1,2`, and `F` the next week's `0`. The advised `--lift-exclusion` exited with 2: "matches no exclusion".

**Cause.** Lifting compared only the folded forms, while matching also used the other decimal mark and the flags.

**Fix.** Both use `list_cell_forms` and `list_flag_forms`.

**Test.** `test_variant_with_another_decimal_mark_or_flag_is_lifted` in `tests/data/test_key_variants.py`.
