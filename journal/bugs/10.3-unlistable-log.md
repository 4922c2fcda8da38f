# A table whose log could not be listed was read as plain Parquet

**Found by** the independent review of error handling. 5,000 records for 2,000, and the partial output of a failed Spark job, with exit code 0.

**Cause.** `Path.glob` hides PermissionError.

**Fix.** `ingest/sources/` uses `list_directory`, `is_directory` and `is_regular_file`, which raise. Above an input, a local `metadata` or `snapshot` that may not be listed refuses it only if its files look like a table's, as in a store. A failed `stat` also counted as a version of the file, which dropped hashes from the lineage; it raises now.

**Test.** `tests/ingest/sources/test_failed_reads.py`.

**Cost.** None.
