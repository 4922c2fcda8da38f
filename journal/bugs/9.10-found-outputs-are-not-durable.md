# A bundle or a backup step was confirmed from the page cache

**Found by** the independent test of disk faults (9.10 and 9.11).

**How it showed.** A writer was killed between its rename and the directory's fsync, or that fsync failed. The repetition found the file, and reported success. After a power loss, the bundle was absent and the machines deleted the run; the backup had step 0.

**Cause.** Only the path that writes a file synced it.

**Fix.** `sync_tree` syncs every file and directory of an output, and the directories above it. It first writes each directory's inode, because the kernel reports a failed writeback only once.
A repeated command calls it for the bundle and the backup. A leader calls it in its first backup, and after each failed one, before it deletes an older step.

**Tests.** `test_a_repeated_export_syncs_the_bundle_that_it_finds`, `test_a_repeated_coordinator_fails_if_it_cannot_sync_what_it_finds`, `test_a_backup_step_is_reported_only_after_a_successful_sync`.
The last one replaces the variant `--fsync-error` of the script for 9.11. There the fsync fails forever, and the script's set-up waits for a `backup_step` that is now rightly never reported. The test ends the fault, and requires a successful fsync before the report.

**Cost.** One fsync for each file of a local backup in each term.
