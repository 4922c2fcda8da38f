# Copies and a failed job's output only gave a warning

**Found by.** Known from the documents.

**Symptom.** Two identical files, and Spark output with `_temporary` beside an old `_SUCCESS`, were read.

**Cause.** Both were designed as warnings.

**Fix.** Both are refused. `rebuild` still reads them, because hashes identify its files. Empty parts may be equal.

**Test.** `test_copy_of_a_parquet_file_is_refused_only_in_the_same_partition` in `tests/data/test_duplicate_files.py`.

**Cost.** A user must remove the copy, or the stale `_temporary`.
