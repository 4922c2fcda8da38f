# An ignored column has no sample, so a deleted borrower's categories stay

**Found by** the review of the known issues. It is the rest of [the deleted borrower](new-restated-week-keeps-erased-category.md): the only identifier is an `--ignore` column, and its first exclusion comes after the deletion upstream.

**Cause.** Nothing in the parent tells a snapshot from as many new loans. Sampling ignored columns had been rejected without an attempt.

**Attempts.** Both used 20,000 borrowers with an ignored phone number out of ten million, one of whom alone has an employer.

| Stored for each ignored column | A snapshot, and new loans | What the holder of a bundle learns |
|---|---|---|
| The sample of a `--key`, by treating the column as compared in `list_compared_columns` | The employer is erased after the snapshot, and stays after new loans | 1,024 phone numbers, all correct, in 5 s of processor time |
| A MinHash with one bit in each of 1,024 bins, as a prototype outside `prepare` | 100% and 48% of the bits are equal | How many people of any list are borrowers: 60% are equal if a third are. And 63 of 2,000 single deletions changed a bit, whose bin then picks the erased borrower from about a thousand candidates |

**No fix keeps the column private.** `prepare` has no secret, so whoever has the bundle can run it on any list of names. If it can tell the earlier borrowers from others, it tells that person too.
But [the manual](../../docs/reference/privacy.md) gives `--ignore` as the way to keep names and phone numbers from such guesses, and bundles are given to auditors. The hashes of the lineage confirm only a whole range of cells in their order.

**Decision.** Neither is kept. It would reveal something about each ignored column of every bundle, for good. The bug keeps one row under a hash, `prepare` warns of it, and excluding that category removes it.
A user who accepts the sample passes `--key`. Neither attempt helps after an existing bundle.

**Test.** `test_parent_without_a_sample_is_equal_for_a_snapshot_and_for_new_loans` in `tests/ingest/keys/test_deleted_borrowers.py` fails if an ignored column leaves a trace. `test_snapshot_without_a_sample_erases_absent_keys` is the expected failure.
