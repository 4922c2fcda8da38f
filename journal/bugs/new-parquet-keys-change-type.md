# `predict --key` converted UUID and binary keys in a Parquet output

**Found by.** The independent test of the clients.

**Symptom.** Such keys were written as text, so 0 of 100 scores joined with their rows. Two files with one schema were refused if only one had bytes that are valid UTF-8.
A duration became a float, and a pandas `Period` a text.

**Cause.** The keys were copied after the conversions that make a feature independent of its stored type.

**Fix.** A key is copied in its stored type if all inputs are Parquet files that agree on it. Different binary types become `large_binary`.
Other mixed inputs, such as UUIDs beside a CSV file, still share the converted type.

**Test.** `test_parquet_output_keeps_the_type_of_a_key` and `test_keys_of_files_with_different_types_have_a_common_type` in `tests/audit/test_scored_keys.py`.

**Cost.** With `--key` and a Parquet output, each input's footer is read once more.

**Still open.** Files that mix UUID and binary keys are refused, and durations of mixed units become floats. Both have expected failures.
