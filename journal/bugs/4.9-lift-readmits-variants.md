# Lifting `Ab7` readmitted the variants of `ab7`

**Found by.** The independent test of the weekly workflow.

**Symptom.** `ab007` was trained on.

**Cause.** Both keys share one folded digest, which the lift removed.

**Fix.** Each further key with that form has a `shared` entry, so the last lift removes the digest. An entry for every key would have passed the size
limit of a bundle's document. Keys that an earlier release stored have no entries, and hashes cannot be folded: there, lift the remaining key too and
exclude it again in the same command.

**Test.** `test_variants_stay_excluded_until_the_last_of_their_keys_is_lifted` in `tests/data/test_exact_exclusions.py`.

**Cost.** 16 bytes for each such further key.
