# `rebuild` failed for a deleted partition and a renamed file

**Found by:** the independent test of the life cycle; the independent test of the operator's tools added other files
among the inputs.

**How it showed:** A wholly excluded partition was deleted, `loans.csv.gz` lost its suffix, or a `.json` or `.txt` file
was among the inputs.

**Cause:** Each source needed a file, and inputs were listed and read by their present names, with the filters of
`prepare`.

**Fix:** A source may be absent if the dataset hash holds without it. Any file of a recorded size is hashed, and a match
is read by its recorded name. So files that `prepare` now skips as uncommitted are found too.

**Test:** `test_deleted_records_and_partitions_are_accepted_and_named`, `test_a_source_is_found_under_any_name` in
`tests/audit/test_rebuild.py`; seen to fail without the fix.
