# Truncated metadata of a table is read as complete

**Found by** a check of how deltalake reads damaged commit files.

deltalake refuses a commit file that ends inside a line or is filled with NUL bytes, but accepts one of length 0, as the last commit or an earlier one. The rows that it deleted then return,
and those that it added are missing, under the same version number.

`delta_log.py` now refuses such a file by name, at the cost of one more listing of `_delta_log`. Commits up to the last checkpoint are not replayed, so they are not checked.
The test is `test_empty_commit_file_is_refused_unless_a_checkpoint_replaces_it`.

That first fix left a commit that ends at a line end, which is valid JSON lines. The same cause had three more cases: a checkpoint in JSON, a log compaction file, which deltalake prefers to the
commits, and Iceberg's manifests and manifest list. pyiceberg takes the end of the input for the end of an Avro file, also inside a block. All 14 cases of `test_truncated_metadata.py` that were run on the earlier code failed.

| Evidence | Decision |
|---|---|
| `operationMetrics` | Used, as lower bounds, since the protocol does not define them. Equality would refuse a deletion vector, whose add and remove actions Spark does not count as files |
| The same, with change data | We guessed that `num_added_files` counts add actions. deltalake 1.8 wrote 4 for a delete with 2 add and 2 `cdc` actions, so the first version refused an intact table. Both count now |
| Spark's `numFiles` | May count an empty file that has no action, so `numOutputRows` must be short too. Spark was not run: its cases are written by the tests |
| One data file twice | Exact, and needs no metric: the remove action of a deletion vector is missing |
| `VERSION.crc`, `_last_checkpoint`, Hadoop's `.NAME.crc` | Used where present. Only the last `VERSION.crc`, since each costs a replay of the log |
| A final line feed, or a missing `commitInfo` | Rejected: deltalake writes no final line feed, and `commitInfo` is optional |
| A checkpoint after the requested version | Rejected: a difference may come from a later commit, so it would refuse the earlier `--snapshot` that the error advises |
| Iceberg's `manifest_length` alone | Rejected: a tool that rewrites paths changes the length. The count of entries must differ too |

The cost is one more download of each commit after the last checkpoint, on 8 threads, and one request for the size of each manifest.

**Healthy tables.** The independent test of input found no refusal by these checks, and no wrong row, in 1,400 random states of tables written by deltalake 1.8 and 1,000 by pyiceberg 0.12: deletes, updates, merges, compactions, checkpoints,
log compactions, restores, repairs, vacuums, branches and schema changes. Nor did it in about 970 versions written by deltalake 0.15 to 1.1, and 500 by pyiceberg 0.7 and 0.9. deltalake itself refuses a table that release 0.15 to 0.25 has restored, for its invalid protocol action. Spark was not run.
