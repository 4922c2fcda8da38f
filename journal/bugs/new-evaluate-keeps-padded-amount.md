# `evaluate` kept the rows of `7` where `prepare` excludes them with `007`

**Found by** the second independent test of the key kinds. It is a regression of the fix of the opposite case, 11.7.

**Cause.** In a numeric feature, `007` is 7, unless the feature is numeric only because its one padded code was excluded. `prepare --preprocessing` knows that from the stored `distinct` keys. Scoring reads only the package, which lacked them, so it guessed from the excluded value's padding.

**Fix.** `schema.json` has the `distinct` keys of numeric features, and `evaluate` plans with them as `prepare` does. Reading them from the lineage was rejected, since equal package hashes must give equal metrics.

**Test.** `test_evaluate_reads_padding_as_the_model_did` in `tests/ingest/keys/test_equal_selection.py`, which now also compares with `prepare --preprocessing` and `rebuild`.

**Cost.** None measured.
