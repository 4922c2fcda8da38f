# `rebuild --snapshot` could not follow a source from one file into another

**Found by** the independent test of [merged files](KB41-merged-table-files.md). One commit that split and merged files gave exit code 2. An overwrite with part of a file, and an append of its rest, gave 4.

**Cause.** A source was either rows of one file, or consecutive whole files. And a file that the history traced to a source was never searched, although it had too few rows.

**Fix.** A last search lets a source go on from the end of a file at the start of any unused one. A traced file takes part in all searches if its count of rows does not fit, or another file has exactly its missing count.
The hashes prove each guess, and a failure has the same exit code as before.

**What stays open.** A second commit may append the rest among new rows of one file. By counts, any rows of any new file could be that rest, and a rest shorter than a range of the cell hashes cannot be probed alone.
So the ordinary mismatch, a deleted loan and the next week's file, would take all 32 attempts, each a whole `prepare`. Exit code 2 for it would hide the deletion that the log shows. It stays 4: the table's history has a version without those included records.
This is no proof. The other rows of the range are known, so its hash could test each offset of a contiguous rest without a `prepare`. That was not tried.

**Test.** In `tests/audit/test_merged_files.py`, the former expected failures `test_one_commit_may_split_and_merge_files` and `test_a_second_commit_may_append_the_rest_of_a_rewritten_file`, and `test_cell_hashes_order_the_files_that_one_commit_splits_and_merges`.

**Cost.** A mismatch may come after up to 32 more attempts, if new files happen to have the counts of the missing rows.
