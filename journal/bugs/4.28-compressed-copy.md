# A compressed copy doubled the rows

**Found by.** The independent test of large and unusual inputs.

**Symptom.** `a.csv` beside `a.csv.gz` gave each record twice, without a warning.

**Cause.** Copies were found by the hash of the stored bytes.

**Fix.** Before its first pass, `prepare` hashes the first 64 KiB of each file's decompressed content, and the whole of those that agree. Reader
version 4 refuses equal files of one partition if they have rows.

A Parquet copy, or a copy that was saved again, still doubled the rows. So files of one partition are now also compared by value: first 1,024 labels,
then all columns of those rows, then all rows. Ignored columns count if both files have them, so rows with other identifiers are no copy. Dates are
exact here, unlike in a lineage's hashes. Two parts of under 32 rows can be equal by chance, so those are refused only as `a.csv` beside `a.parquet`.
Comparing names alone would have missed `export.parquet` and refused a `train.csv` beside another `train.parquet`. A sorted or partial copy is not found.

**Test.** `tests/data/test_duplicate_files.py`; seen to fail without the fix.

**Cost.** Two more reads of the start of each file that shares its partition.
