# `rebuild` refused an honest bundle of `--reader-version 3`

**Found by.** The review of `rebuild` after keys gained spellings.

**Symptom.** With `LN/2020/4100` excluded and `LN20204100` in the input, `rebuild` exited with 4: the lineage had an exclusion that selects a trained record.

**Cause.** `prepare` selected with the forms of reader version 3, but stored the digests of the second forms too.

**Fix.** It stores what commit e7e2432 stored. A job on such a dataset still stores the second forms, for next week: `rebuild` compares a job's exclusions as written.

Bundles that commits 38c67b3 and e7e2432 wrote were not affected. With 15 pairs of keys that have since become variants, excluded by `prepare` or by the job, all four rebuild to their hashes.

**Test.** `test_released_bundle_rebuilds_with_a_key_that_became_a_variant` in `tests/audit/test_rebuild.py`.

**Cost.** Such an exclusion has the limit of `new-released-key-misses-joined-form.md`.
