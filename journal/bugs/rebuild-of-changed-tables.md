# `rebuild` lacks what identifies a table or a file that has changed

**Found by** the independent test of tables and targets.

| How it showed | Cause | State |
|---|---|---|
| `rebuild` refused the inputs of `prepare`, if one of several tables had no rows then | The lineage lists snapshots through their files, so the counts of tables differed | Fixed: if every recorded table is at its location, the others are skipped, as other files are. `test_table_without_files_may_be_among_the_inputs` failed without the fix |
| `rebuild --snapshot` exited 4 after one excluded record was deleted from each of several files. The manual promised success | A rewritten file has a new hash and a random name, and edited files are paired by order | Open, with `test_later_version_may_rewrite_each_file_without_its_excluded_records` |

Pairing by the count of included rows was not built: files of one size with a few erasures each often have equal counts. A fix needs a hash of each file's first included record in the lineage.
With five files, the first version of the test passed once by chance, so it has twelve.
