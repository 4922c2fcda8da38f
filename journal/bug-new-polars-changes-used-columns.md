# `rebuild` exits with 4 after Polars has saved some column types (open)

**Found by.** A lead of the independent test of the audit tools.

**Symptom.** 46 unusual Parquet columns were saved by Polars 2.2 as ignored columns; it failed on three. No other had equal notation and other values, which exit code 4 needs. Of 15 that were also keys and features, three changed the dataset hash: a UUID, an INT96 timestamp of the years 1 and 9999, and the time `24:00:00`.

**Cause.** Polars writes a UUID as plain bytes, and the other two with other values.

**Not fixed.** For those two the verdict is right. Plain bytes cannot be read as a UUID cell by cell: some UUIDs are valid UTF-8, and Hive writes text as plain bytes. Storing the column's type in the lineage was not tried.

**Test.** `test_erasure_may_save_a_uuid_key_as_bytes` is expected to fail.
