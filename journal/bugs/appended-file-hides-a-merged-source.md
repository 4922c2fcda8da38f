# An appended file was taken for a merged source

**Found by** a failure of `test_compacted_partitions_give_the_dataset`. In a loop, `rebuild --snapshot` exited with 2 for 3 of 24 intact tables.

**Cause.** A file that was appended after the compaction had a source's count of rows, and lay within its bounds. If its random name came first, the search placed that source there, and used up its steps on the others.

**Fix.** The Delta log names the appended files. Those that still exist stand for no source in the first searches, unless the others have too few rows, as after a reload. All 24 tables then took one attempt.

**Test.** `test_a_later_file_within_the_bounds_of_a_source_does_not_hide_it` and `test_a_table_may_be_emptied_and_loaded_again`.

**Cost.** If only some sources were loaded again by appends, just the last search finds them, which does not know interleaved batches.
