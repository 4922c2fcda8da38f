# A local copy of an Iceberg table from `gs://` was refused

**Found by** the independent test of input. A complete copy of a table that was written to `gs://`, `abfss://` or `hdfs://` exited with 2, for its URL scheme.

**Cause.** The stored location was parsed as a path to read before it was replaced by the copy's.

**Fix.** Locations are compared by their parts. Only a file outside the table is refused for its scheme.

**Test.** `test_copy_of_a_table_in_another_store_reads_its_own_files` in `tests/ingest/sources/snapshots/test_histories.py`.

**Cost.** None.
