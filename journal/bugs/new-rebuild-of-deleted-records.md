# A chunk of `rebuild` has more records than rows

**Found by.** The independent test of `rebuild`: 30 random tables over up to three warm-started weeks, each erased by deleting and by blanking, and with pandas, Polars and DuckDB.

**Symptoms.** After a wholly excluded file was deleted, `rebuild` of a later week ended in an `ArrowIndexError`, in 2 of those tables. And its memory grew with the deleted file.

**Cause.** The chunk beside a deleted file stands for that file's records too. With `--preprocessing`, the scan counted the categories of excluded rows, and took the mask of records for one of rows.
The existing tests deleted files only in a first week. Nothing limited the records of that chunk either.

**Fix.** A rebuild has the final vocabularies, so it counts no excluded category. A chunk with more than 2^18 deleted records is repeated, once for each range of them.
Chunks without rows would be simpler, but every parser takes its types from the table's first part.
With 5.9 million deleted records of 54 columns, one run each, the peak fell from 984 to 614 MB. `prepare` of the whole input needs 750 MB. The masks of a task still take a few bytes for each record.

**Tests.** `test_a_wholly_excluded_file_of_a_later_week_may_be_deleted` and `test_deleted_records_are_encoded_in_bounded_chunks` in `tests/audit/test_rebuilt_cells.py`.

**No bug.** In three tables a tool destroyed values, and `rebuild` exited with 4: pandas and Polars dropped the leading zeros of a key, and DuckDB the unit of a duration. Commit d4ffc713 refuses both too.
Each planted edit was refused or named, except one from an empty cell to `null`, which is the same missing value.
