# A data frame was refused for an ignored column

**Found by.** The independent test of the clients and connectors.

**Symptom.** `api.prepare` and `Model.predict` refused a frame whose unused column has integers and strings. Commit e7e2432 does the same.

**Cause.** All columns were converted to Arrow before any was selected.

**Fix.** If that fails, each column is tried alone. One that Arrow refuses is an error only when it is read, and the message names it.
Reading such a column as text was rejected: pandas has already turned `007` into 7 in some rows, and the float 1.234 would be grouped beside `12,5`.

**Test.** `test_only_a_column_that_is_read_needs_one_type` in `tests/data/test_data_frames.py`.

**Cost.** Such a frame is converted three times (not timed).

**Regression.** The check used `column_names`, which the generated table of `benchmarks/prepare_stream.py` lacks, so `test_the_stream_gives_the_dataset_of_its_table` failed. It now reads the schema.
