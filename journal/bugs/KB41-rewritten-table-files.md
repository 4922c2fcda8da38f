# `rebuild --snapshot` reported altered input after an erasure that rewrote files

**Found by** the independent tests of tables and of input ([earlier attempts](rebuild-of-changed-tables.md)). Only excluded records were deleted, and the exit code was 4.

**Cause.** A rewritten file has a random name, and was paired by order unless a Delta commit replaced exactly one file. Any failure counted as an alteration.

**Fix.**

- Iceberg's snapshots are traced like Delta's commits.
- Other rewritten files are paired by their counts of rows, which needs no history. Up to four files of one count are tried in every order.
- If the files were merged or split, or most columns of each differing range differ, the writer may only have reordered the rows. That is exit code 2, with the advice to restore the snapshot. Too few rows, or a difference in at most half of the columns, as after an update, stay exit code 4. The rule only chooses between two failures.

We wanted a sum that ignores the order to decide the last point. The stored sums are weighted by the index, and released bundles could not have a new one.

Merged files got [their own fix](KB41-merged-table-files.md), which also has the proof for reordered rows.

**Test.** In tests/audit/test_snapshot_workflow.py: `test_later_iceberg_snapshot_may_rewrite_one_file_in_each_commit`, `test_files_that_one_commit_rewrote_are_paired_by_their_counts_of_rows` and `test_only_a_rewrite_that_shows_an_edit_is_a_mismatch`. The open case is `test_later_version_may_reorder_the_rows_of_a_rewritten_file`.

**Cost.** With `--snapshot`, the manifests of each rewriting Iceberg snapshot are read. An update of most columns, or an edit together with a merge of files, now exits with 2 instead of 4.
