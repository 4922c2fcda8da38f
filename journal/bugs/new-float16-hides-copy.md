# A float16 column hid a Parquet copy

**Found by** the independent test of the comparison by value.

**How it showed.** `prepare` accepted a CSV file beside its Parquet copy with a float16 column, and counted the rows twice.

**Cause.** Numbers were compared as float32. The shortest text of a float16, such as 0.1 for 0.09998, is another float32.

**Fix.** A column that one of the candidate files stores as float16 is compared as float16.

**Test.** `test_float16_column_hides_no_copy`; seen to fail without the fix. Values one float16 step apart are accepted.

**Cost.** One more read of the footer of each Parquet file whose first labels equal another file's.
