# Padding took an erased key across 11 bytes, and it returned

**Found by.** The independent test of clients and connectors.

**Symptom.** `12345007-1` was not excluded as `000012345007-1`.

**Cause.** Folding keeps a separator between digits by the padded length.

**Fix.** Such keys have a second folded form. The first is unchanged, since released digests depend on it.

**Test.** `test_variant_does_not_depend_on_the_length_of_the_key` in `tests/data/test_exact_exclusions.py`.

**Cost.** Distinct keys are folded three times.
