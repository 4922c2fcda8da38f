# A store restored with a new modification time was trusted

**Found by** the independent test of the last fixes.

**How it showed.** After a restore like `rsync -rc`, the saved step went from 260 to 49.

**Cause.** The marker file never changed, so such a restore skipped it, and the store's own times looked like those of a write.

**Fix.** The marker is replaced by one with a new name at each term and each change of voters, before readers see that record. A store from before the change names a marker
that is missing, or that the restore had to create again with a new ctime. No modification time matters. The new marker is created first, then named in the store,
and only then is the old one deleted, so no crash looks like a restore. That was the objection to [rewriting one marker](new-incremental-restore-skips-marker.md).

**Tests.** `test_store_restored_with_a_new_modification_time_counts_as_old` and `test_store_restored_across_a_change_of_voters_in_one_term_counts_as_old`.

**Cost.** Three more fsyncs and one more write to the store at each of those changes; not timed.
