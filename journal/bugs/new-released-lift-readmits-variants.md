# Lifting a released exclusion readmitted the variants of another

**Found by.** The known issues.

**Symptom.** With `Ab7` and `ab7` excluded by an earlier release, lifting one readmitted `ab007`.

**Cause.** That release did not store that two keys share a folded form.

**Fix.** In a chain that began with such a release, the folded form stays unless the counts of digests prove that no key shares one. The lifted key becomes a distinct one.

**Test.** `test_lifting_one_released_key_keeps_the_variants_of_another` in `tests/data/test_released_exclusions.py`.

**Cost.** The lifted key's own variants may stay excluded, which is printed, until they are lifted too.
