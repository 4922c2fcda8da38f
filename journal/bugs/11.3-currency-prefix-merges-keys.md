# Erasing `GBP-1001` erased `USD-1001`

**Found by** the independent test of exclusions and models of commit 20c8de82. Three records were excluded for one key, in `prepare` and in a job, without a warning.

**Cause.** Each key lost its currency.

**Fix.** See [key-kinds](../key-kinds.md). Reader 5 did not store which currency was meant. So its values select all of them, as printed variants that `--lift-exclusion` can keep.

**Test.** `test_carried_value_selects_no_key_of_another_currency` and `test_amounts_of_reader_5_become_keys` in `tests/ingest/keys/test_equal_selection.py`.

**Cost.** Reader version 6, and the field `currency`, for which 20c8de82 refuses `exclusions.json`.
