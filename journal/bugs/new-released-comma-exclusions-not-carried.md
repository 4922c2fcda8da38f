# Released exclusions in files with decimal commas stopped applying

**Found by** the independent test of the data fixes. It was a regression of reader version 4.

**Symptom.** Commit e7e2432 excluded the key `2.000`, or the range `1,120..1,129`. The new `prepare --preprocessing` included those records again, without a warning.

**Cause.** Version 3 stored the digest of `2` for that key, and version 4 reads the cell as `2000`. It stored the ends as written, and version 4 read them with a decimal point.

**Fix.** `upgrade_items` converts such items once, when they carry over.

- Only 1,998 integers can have a spelling like `2.000`, so it tries their digests, and adds a token for that spelling. Adding the digest of `2000` would erase another customer
  if the key really was `2`. Comparing all digests with the old text would do that to later exclusions too.
- Ends are read with the stored decimal mark, and the old range goes to `lifted_items`, so that a warm start accepts the new one. The first attempt stopped there, and its test failed for a file
  whose only commas are in the key column, since version 3 stored no mark for it. Such a range is read with the mark of the new file's column.

**Tests.** `test_released_grouped_key_carries_over` and `test_released_range_with_decimal_commas_carries_over` in tests/data/test_released_exclusions.py.

**Cost.** Datasets that descend from a released one match one more pattern against each cell of a column with excluded keys. Not timed.
