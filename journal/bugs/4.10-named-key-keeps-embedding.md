# An erased key written `1007.0` kept its embedding row

**Found by.** The independent test of the weekly workflow.

**Symptom.** The erased customer scored unlike an unknown one.

**Cause.** The value became a float digest, and vocabularies were searched only for text digests.

**Fix.** Numbers are text digests now. The search also covers folded forms, dates as written, and integers with a plus sign or grouping. A vocabulary
holds hashes, so other spellings need the customer's rows.

**Test.** `test_named_key_loses_its_embedding_row_in_any_spelling` in `tests/data/test_exact_exclusions.py`.

**Cost.** None.
