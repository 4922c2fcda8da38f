# `--store sqlite://FILE` replaced a foreign file

**Found by.** The independent test of the operator's tools.

**How it showed.** A bundle's ledger was renamed to `ledger.jsonl.corrupt`, and a database took its place.

**Cause.** Every file that is no database was taken for a damaged store.

**Fix.** The coordinator refuses an existing file unless it is empty, is a database, or has the store's schema in its first page. It then creates the marker
`FILE.exactring`, so a store that is later overwritten completely is still set aside.

**Test.** `test_foreign_file_is_refused_as_a_store` and `test_named_store_of_any_release_recovers_from_damage`.
