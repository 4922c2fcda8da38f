# A carried text range lapses when keys are respelled (open)

**Found by.** The review of the fixes to exclusions.

**Symptom.** `L10..L19` silently excludes nothing in a later file with `l12` or `L012`.

**Cause.** A range compares keys as they are written. Variants apply only to values.

**Not fixed.** Not attempted. Folding does not keep the order of text: `L001..L020` would become `L1..L20`, which has `L100` and lacks `L3`.

**Test.** `test_carried_text_range_selects_keys_in_another_spelling` in `tests/data/test_known_data_issues.py` is expected to fail.
