# A released exclusion of `1,2` also excluded `1.2`

**Found by.** The independent test of the fixes to exclusions.

**Symptom.** A file has both keys, and an earlier release excluded `1,2`. When that carried over, `1.2` was excluded too, with a warning.

**Cause.** They are now variants, and that release did not store `1.2` as a distinct key.

**Fix.** With preprocessing that an earlier release fitted, a fraction stays if its file also has the excluded key with the other mark, as it would for a new exclusion. It is then stored as distinct. Removing the variant was rejected: an erased `2,5` would return silently as `2.5`.

**Test.** `test_released_exclusion_of_a_comma_key_keeps_the_fraction_beside_it`, and the tests of fractions in `tests/data/test_released_exclusions.py`.

**Cost.** One more read of the column at the first such variant; not measured.

**Still open.** The independent test of this fix found that `1.2` is still excluded, with a warning, in a file with decimal commas. Its fuzzing showed the same for some `--key` columns, and for `1,500` beside an excluded `1500`. There was no time for a fix. `test_released_comma_key_keeps_the_fraction_beside_it_with_decimal_commas` is expected to fail.
