# An earlier release's exclusion of `4100-5678` missed `41005678`

**Found by.** The review of the fix for separators.

**Symptom.** The records were silently included once an export dropped the separators.

**Cause.** Those releases stored no digest of the joined form, and it cannot be computed from the digest that they stored.

**Fix.** In a column with released digests, each key gets the separators of the usual layouts, and those spellings are compared. The first version
also let `12/345` exclude `12345`, which is no variant: a comparison with the current forms on 5,000 random keys showed 29 such layouts. So a match counts only if it is a variant today.

**Still open.** Other layouts, such as `123/456/7890`, are missed. No complete fix is possible from digests: with five separators, ten digits have 6^9, about ten million, spellings,
and each cell would need all of their hashes. `test_released_key_of_a_rare_layout_is_excluded_without_its_separators` is expected to fail.

**Test.** `test_released_key_is_excluded_without_its_separators` and `test_released_key_does_not_exclude_a_joined_key_that_is_no_variant` in `tests/data/test_respelled_keys.py`.

**Cost.** Only in such a column: 6.7 s of processor time for each million distinct keys of 8 digits, and 3.6 s with 12 digits (one run of 200,000 keys, busy host). A regular expression for each key and layout took 11.6 s
with 8 digits, so the separators are inserted by index. Lifting the column and giving its exclusions again ends the cost.

The fix needs the item of the kind `released`, which an upgrade with over 1,000,000 text digests omits.
