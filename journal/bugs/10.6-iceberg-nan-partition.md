# Deletes in an Iceberg partition with a NaN were ignored

**Found by** the independent test of table formats. 300 rows, where DuckDB reads 260.

**Cause.** pyiceberg looks up delete files by the partition tuple, and does not read `referenced_data_file`.

**Fix.** `iceberg_manifests.py` assigns them: by `referenced_data_file`, else by path bounds, else by a partition key in which NaN equals NaN. It also counts the entries that it has read, not those that the manifest list claims.

**Test.** `test_deletes_apply_in_a_partition_with_nan`.

**Cost.** None.
