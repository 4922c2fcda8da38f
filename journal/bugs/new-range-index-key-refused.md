# An option could not name a pandas RangeIndex

**Found by.** The independent test of the clients and connectors.

**Symptom.** `--key loan_id` found no such column if it was an index of consecutive integers. Commit e7e2432 does the same.

**Cause.** pandas stores it only in its metadata, and `arrow_reader` built no column from that.

**Fix.** The reader builds the column if an option or the model names it, no other column has its name, and its length is that of the table. Other input is read as before. For files and Arrow tables that was [undone](new-stale-range-index.md).

**Test.** `test_option_names_a_range_index` in `tests/data/test_data_frames.py`. The test of a model with only that feature showed that Arrow does not limit a slice of a table without columns.

**Cost.** Not timed.
