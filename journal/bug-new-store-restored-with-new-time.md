# A store restored with a new modification time is trusted

**Found by** the independent test of the last fixes.

**How it showed.** After a restore like `rsync -rc`, the saved step went from 260 to 49.

**Cause.** A restore in place is recognized by the file's times, which here look like those of a write.

**Not fixed.**

**Test.** `test_store_restored_with_a_new_modification_time_counts_as_old` is expected to fail.
