# A store that was restored in place counted as current

**Found by** the independent test of the fixes to edits and commands. After a restore of the coordinator's directory that skips files of equal size and mtime, as
`rsync -a --delete` does, retired machines were a quorum again, and `saved_step` went from 259 back to 34.

**Cause.** A copy was detected by the ctime of `store.marker`. That file never changes, so such a restore leaves it alone.

**Fix.** A write gives `store.sqlite` equal ctime and mtime, and a restore that compares mtimes must set the old one. If the ctime is over 2 s later at the process's start,
the coordinator rewrites the marker. The store then counts as old until a publication, also across restarts.

**Rejected.** Rewriting the marker at each change of voters: a crash between that write and the store's would look like a restore, and block a leader that lacks a dead voter.

**Test.** `test_store_restored_in_place_counts_as_old_until_a_publication` failed without the fix.

**Cost.** After `chown`, `chmod` or a hard link of `store.sqlite` while no coordinator runs, the next start needs all of fewer than five voters.
