# `rebuild --snapshot` could not read files that a writer had merged

**Found by** the independent tests of tables ([the earlier fix](KB41-rewritten-table-files.md)). After a compaction or one `delete` in several files, and a vacuum, it exited with 2. A second lead was that it also exited with 2, not 4, if an included record was deleted instead of the excluded one.

**Cause.** A source could only be paired with a whole file. And a shift by one row changes most columns, like another order.

**Fix.** A source may be a set of a file's rows, which the reader selects like a deletion vector. The hashes prove each guess, so a wrong one only costs time. Only a success counts: a failed guess says nothing about an edit.
If rewritten files have only as many rows as included records, a row that an exclusion selects is exit code 4, since no order of those records has it.

deltalake 1.8 does not merge in the recorded order. It wrote files of 40 to 6,000 rows one after the other in a random order, and interleaved the batches of files of 30,000 rows or more. So these searches were tried:

| Search | Result |
|---|---|
| The orders, by counts of rows alone | 32 attempts cover the recorded order, and any order of four files. This remains for Iceberg, whose expired manifests take the bounds along, and for an expired Delta log |
| Only ranges of rows within the minima and maxima of the Delta log; of those, first the ones that have the extremes | 30 files of 2,000 rows with random keys: the first attempt after a `delete`. After a compaction it found no division, since each source may or may not have lost its excluded row |
| The same, first with all sources erased, then with none | The first attempt after both, also for 200 files of 500 rows, in 10 and 12 s |
| For interleaved batches: all rows within a source's bounds | The first attempt for 6 files of 30,000 rows and 3 of 400,000, with ascending keys |
| The same with random keys | No guess: nearly every row is within the bounds of every source |
| Sources cut into deltalake's batches of 8,192 rows; a batch or file must have the cell hash of the first range that it contains, in a key or the label | The first attempt for those 6 files of 30,000 random rows. It also orders 7 Iceberg files |
| The same for 4 files of 200,000 random rows | **Failed**: above 524,288 records a range is as long as a batch, so no batch has its own hash. Exit code 2 |

We first claimed that the hashes cannot give an order. The independent test of this fix refuted that with the last search but one. It also found that files which were appended before the compaction ended the search; their counts of rows now come from the Delta log.
And it found that a file which a `delete` split at the target size gave exit code 2. Such a source now gets an item in the pairing for each part (`split_files.py`).

**What stays open** is a lost order of pieces that are shorter than two ranges, which is 1/64 to 1/32 of the records, and whose bounds overlap or are unknown. A range can then only be tested with all its pieces at once.
For two or three pieces a search would still be feasible, and was not built; it would move the limit by a small factor. The brief's table has 2,048 batches in a range. Also open are appended rows in a merged file of Iceberg, or whose commit has expired, and more than four small files in another order.
Those are limits of the search, and not proved: the rows beyond the recorded count bound the appended ones, and the hashes can test each position and order. Splits beside merges got [their own fix](KB41-split-and-merged-files.md).
For reordered rows **no fix exists**. The order determines the dataset hash and the weights.
`test_a_vacuumed_table_does_not_record_the_earlier_order_of_its_rows` builds two tables with one pair of rows swapped. After an overwrite and a vacuum, their data files have equal bytes and their logs equal sizes and statistics, and their datasets have different hashes.
So the order could only come from the bundle. That has, by design, nothing for a single record: at most 128 SHA-256 digests for a column, each of at least 512 records, which can test an order of those rows and cannot give one.

A dataset without exclusions has no hashes of its ignored columns, because the file's hash covers them. The merge destroys that file. So an edit of such a column beside a merge would not show, and the exit code stays 2, after the dataset is written.
That is final only for existing datasets. A new one could store those hashes, as one with an exclusion does; that was not tried.

**Test.** tests/audit/test_merged_files.py, whose cases that expect a success or exit code 4 all need the fix. The open case is `test_later_version_may_reorder_the_rows_of_a_rewritten_file`.

**Cost.** A `rebuild --snapshot` of merged files reads each of them once for each of its sources, holds one column of two of them in memory, and may take 32 more attempts before exit code 2. Statistics are compared for at most 2^30 pairs of a row and a source. An edit or a deleted record in merged files is still exit code 2, unless too few rows remain.
