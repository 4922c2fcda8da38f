# A backup without `backup.json` could not be read

**Found by** a reproduction of a lead of the independent tests.

**How it showed.** `export` exited with 2: "is not a run directory".

**Cause.** Only that file identified a backup, although a damaged one was tolerated.

**Fix.** A manifest identifies it too.

**Test.** `test_backup_without_its_marker_is_exported_and_resumed`, which failed without the fix.

**Cost.** One more listing for a path that is no backup.
