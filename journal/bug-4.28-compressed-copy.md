# A compressed copy doubled the rows

**Found by.** The independent test of large and unusual inputs.

**Symptom.** `a.csv` beside `a.csv.gz` gave each record twice, without a warning.

**Cause.** Copies were found by the hash of the stored bytes.

**Fix.** Before its first pass, `prepare` hashes the first 64 KiB of each file's decompressed content, and the whole of those that agree. Reader
version 4 refuses equal files of one partition if they have rows. A Parquet file is not compared with a CSV file.

**Test.** `test_copy_of_a_csv_file_is_refused` in `tests/data/test_duplicate_files.py`.

**Cost.** One more short read of each file.
