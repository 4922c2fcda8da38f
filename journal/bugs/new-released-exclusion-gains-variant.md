# A released exclusion of `1,2` also excluded `1.2`

**Found by.** The independent test of the fixes to exclusions.

**Symptom.** A file has both keys, and an earlier release excluded `1,2`. When that carried over, `1.2` was excluded too, with a warning.

**Cause.** They are now variants, and that release did not store `1.2` as a distinct key.

**Fix.** With preprocessing that an earlier release fitted, a fraction stays if its file also has the excluded key with the other mark, as it would for a new exclusion. It is then stored as distinct. Removing the variant was rejected: an erased `2,5` would return silently as `2.5`.

**Test.** `test_released_exclusion_of_a_comma_key_keeps_the_fraction_beside_it`, and the tests of fractions in `tests/data/test_released_exclusions.py`.

**Cost.** One more read of the column at the first such variant; not measured.

**Second fix.** The independent test of that fix found that `1.2` was still excluded in a file with decimal commas, as was `1,500` beside an excluded `1500`. The search compared numbers, and a cell that equals an excluded number
never reached the check for distinct keys. The search now compares texts. The upgrade copies the released digests to an item of the kind `released`, and those spare a distinct key.
A later exclusion of the same number removes its digest from that item. Without the item, a distinct `1,500` would outlast its own erasure, which is stored as `1500`.
The test is `test_equal_number_beside_a_released_key_stays_until_it_is_excluded`. The item doubles the stored released digests, so over 1,000,000 of them get none.

**What remains.** If the first input after the upgrade has `1.2` without `1,2`, it is excluded, with a warning. The released bundle is the same whether `1.2` was another key or is the erased one respelled.
