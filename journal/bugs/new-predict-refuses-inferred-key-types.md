# `predict --key` refused Parquet files whose writer inferred each file's type

**Found by** the independent test of input. pandas gave the first file a shorter decimal, or the type null, and a Parquet output exited with 2. So did int32 before a large int64.

**Cause.** The output had the key type of the first rows.

**Fix.** The footers give a type that holds the decimals or the integers of all files, and the type of the other files after a column of nulls.
The first fix went past 38 digits. Its independent test found that Polars refuses such a column and DuckDB rounds it, so those files keep the first type, as before.

**Test.** `test_keys_of_a_prediction_file_have_a_type_for_all_files` in `tests/scoring/test_scored_keys.py`.

**Cost.** Such an output has the wider type even if all keys fit the first.
