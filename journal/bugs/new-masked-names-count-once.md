# `rebuild` named two missing partitions as one

**Found by** `test_deleted_records_and_partitions_are_accepted_and_named`, as a regression of [split files](KB41-merged-table-files.md).

**Cause.** The parts of a split file were merged in `unmatched_sources` by their name. But a lineage masks an excluded partition value, so two files can have one name.

**Fix.** Only the parts of a split file count once.

**Cost.** None.
