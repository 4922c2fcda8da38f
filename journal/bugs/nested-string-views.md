# An ignored nested column of a rewritten Delta file ended `prepare` with a traceback

**Found by** the independent test of tables and targets.

**How it showed.** A Delta table had a struct with a text field, passed to `--ignore`. After any `DELETE` or `UPDATE` by deltalake, `prepare` with an exclusion
exited 1: `array_take has no kernel matching input types (string_view, uint16)`. A deletion vector on such a file had the same cause.

**Cause.** deltalake rewrites a file with string views, and the file's Arrow schema keeps them. Arrow cannot filter views. The reader cast a column of views, but not the
views inside a struct, list or map. Ignored columns are read only if a record is excluded, to hash their cells.

**Fix.** `replace_view_types` maps a nested type recursively. The hash of a nested cell is that of its values, so it does not change.

**Test.** `test_nested_columns_of_a_rewritten_file_allow_exclusions_and_deletion_vectors`, which failed without the fix.
