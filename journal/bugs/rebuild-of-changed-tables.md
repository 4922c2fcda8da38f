# `rebuild` lacks what identifies a table or a file that has changed

**Found by** the independent test of tables and targets.

| How it showed | Cause | State |
|---|---|---|
| `rebuild` refused the inputs of `prepare`, if one of several tables had no rows then | The lineage lists snapshots through their files, so the counts of tables differed | Fixed: if every recorded table is at its location, the others are skipped, as other files are. `test_table_without_files_may_be_among_the_inputs` failed without the fix |
| `rebuild --snapshot` exited 4 after one excluded record was deleted from each of several files. The manual promised success | A rewritten file has a new hash and a random name, and edited files are paired by order | Fixed for Delta commits that rewrite one file of a partition, and [later](KB41-rewritten-table-files.md) for most others. Both are cases of `test_later_version_may_rewrite_each_file_without_its_excluded_records` |

Pairing by the count of included rows was not built: files of one size with a few erasures each often have equal counts. Nor was a hash of each file's first included record in the lineage.
The log already records what one commit removed and added, so `find_original_names` follows each rewritten file back to its recorded name. That costs `prepare` nothing, and the dataset hash still proves the result.
No pairing helps if one commit deletes from several files: deltalake 1.8 wrote one file for two. Its rows would have to be mapped one by one, and a bundle has nothing for each record. Iceberg's manifests were not traced.
With five files, the first version of the test passed once by chance, so it has twelve.

The independent test of input then found that one file for each commit is not enough, although the manual said so: deltalake 1.8 does not keep the order of the rows that it rewrites. `delete` and `update` kept it
in files of 400 and 100,000 rows, but not of 3 million, and `merge` in none of them. `rebuild` then exits 4, so the result is never wrong. This is open for the same reason, and
`test_later_version_may_reorder_the_rows_of_a_rewritten_file` is its expected failure. At a lender's file sizes, only deletion vectors or a retained snapshot keep a Delta table rebuildable.
