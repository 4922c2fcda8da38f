# A stale RangeIndex made an exclusion select another loan

**Found by.** The independent test of the clients and connectors.

**Symptom.** After `Table.sort_by`, `--exclude-value loan_id=1007` silently excluded another record. Commit e7e2432 refused the file.

**Cause.** A regression of [reading a RangeIndex](new-range-index-key-refused.md). Arrow keeps the pandas metadata when it reorders rows, and nothing in the result shows that.

**Fix.** That was undone for files and Arrow tables, whose error now names the cause and the remedy. Only a pandas data frame's own index is read.

**Test.** `test_range_index_of_a_file_or_table_may_be_stale_and_is_not_read`. The tests of a RangeIndex in a file now save it with `index=True`.

**Cost.** As in every release, such a file must be saved with `index=True`.
