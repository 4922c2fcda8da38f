# A released exclusion of `1,2` also excludes `1.2` (open)

**Found by.** The independent test of the fixes to exclusions.

**Symptom.** A file has both keys, and an earlier release excluded `1,2`. When that carries over, `1.2` is excluded too, with a warning.

**Cause.** They are now variants, and that release did not store `1.2` as a distinct key.

**Not fixed.** Without the variant, an erased `2.5` returns silently as `2,5`, which is worse. `--lift-exclusion COLUMN=1.2` keeps the key.

**Test.** `test_released_exclusion_of_a_comma_key_keeps_the_fraction_beside_it` is expected to fail.
