# `rebuild` refused an intact bundle whose excluded keys alone showed the order of day and month

**Found by** the independent test of the fixes to exclusions; commit 20c8de82 has it too. With keys like `01/03/2020` and the excluded `31/12/2099`, it exited with 4.

**Cause.** `prepare` wrote the key file in the order that the selecting cells show. `rebuild` skips those rows.

**Fix.** It starts from the keys' orders in the bundle's `schema.json`, as it did for a dataset with `--preprocessing`. The dataset hash checks them.

**Not fixed.** That file has no order for a column whose files differ in it.

**Test.** `test_rebuild_has_the_date_order_that_only_excluded_keys_showed` in `tests/ingest/keys/test_equal_selection.py`.

**Cost.** None.
