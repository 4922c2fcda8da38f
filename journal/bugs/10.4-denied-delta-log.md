# A policy for the exact prefix of a Delta table made it plain Parquet

**Found by** the independent test of the data pipeline. 9,900 records instead of 4,900, with exit code 0.

**Cause.** The denied listing of `_delta_log/` was suppressed, and the fallback by file names required a partition directory.

**Fix.** `list_metadata` takes the log from the listing of the table's own prefix, so the table is read. `check_table_formats` uses the listing that it has, and its pattern covers unpartitioned tables.

**Test.** `test_table_is_read_if_only_its_exact_prefix_may_be_listed`.

**Cost.** A single object `part-00000-*` is refused if the policy denies a listing of `_delta_log/` beside it.
