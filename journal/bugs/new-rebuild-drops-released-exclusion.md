# `rebuild` dropped an exclusion of a released dataset

**Found by** the independent test of the audit fixes. It was a regression of 44ac0cf9.

**Symptom.** e7e2432 excluded `rate=1,50..4,25` in `prepare`, and the job excluded a loan with the rate `1,20`. `prepare --preprocessing REBUILT` excluded 0 records
instead of 276. An excluded `4915100007` was lost likewise if the job skipped a record with `+4915100007`.

**Cause.** An item counted as the job's if it selected the stored key of a skipped record. But `prepare` had compared the cell, and the key is normalized (`1.2`).

**Fix.** `LineageChecker` attributes an item to the job if it selects the cell of an included record, as `prepare` compares it. That alone kept a job's `1100`
for the cell `+1100`, as the same test found. So values are also compared with the keys of those skipped records of which no item selects a cell.

**Test.** `test_an_item_that_selects_a_key_but_not_its_cell_is_the_datasets` in tests/audit/test_rebuilt_exclusions.py.

**Cost.** One byte for each record, and one more read of the key files, for such bundles.

**Still open.** A value of `prepare` is dropped if it selects the key, but not the cell, of a record that the job skips by its index (strict xfail).
A job's range that selects keys but no cell stays. A released bundle does not record which of the two had an item.
