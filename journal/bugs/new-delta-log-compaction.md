# A Delta log compaction file restored deleted rows

**Found by** the independent test of input. After DELETE, RESTORE, DELETE and `compact_logs`, 1,900 records for 900.

**Cause.** deltalake omits expired `remove` actions from that file, and prefers it to the commits. Our check took an add and a remove for no change.

**Fix.** The local copy of the log (10.9) has no compaction files, so the commits are replayed, and the check is deleted.

**Test.** `test_truncated_log_compaction_file_changes_no_row`, and the tester's script.

**Cost.** None: the commits were read for their checks anyway.
