# `rebuild` exited with 4 after Polars had saved a UUID

**Found by.** A lead of the independent test of the audit tools.

**Symptom.** 46 unusual Parquet columns were saved by Polars 2.2 as ignored columns; it failed on three. No other had equal notation and other values, which exit code 4 needs. Of 15 that were also keys and features, three changed the dataset hash: a UUID, an INT96 timestamp of the years 1 and 9999, and the time `24:00:00`.

**Cause.** Polars writes a UUID as plain bytes, and the other two with other values.

**Fix.** For those two the verdict is right, since the records differ. Plain bytes cannot be read as a UUID cell by cell: some UUIDs are valid UTF-8, and Hive writes text as plain bytes.
So if an edited Parquet file with a column of bytes fails, `rebuild` tries again with each column of 16-byte cells as UUIDs, and the dataset hash decides. The rebuilt lineage records that reading.

**Rejected.** Storing the column's type in the lineage: bundles of earlier releases lack it.

**Test.** `test_erasure_may_save_a_uuid_as_bytes` in `tests/audit/test_erased_sources.py`, with Polars. Reordered UUIDs are still refused.

**Cost.** A `rebuild` of such a file makes up to twice as many attempts.

**Still open.** If another used column has texts of exactly 16 bytes as plain bytes, the second attempt reads those as UUIDs too, and `rebuild` exits with 4. Trying each subset of such columns was not built.
`test_erasure_may_save_a_uuid_as_bytes_beside_texts_of_16_bytes` is expected to fail.
