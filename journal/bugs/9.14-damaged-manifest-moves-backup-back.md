# One flipped bit in a manifest moved a backup back

**Found by** a review of the backups, and shown by the independent test of disk faults.

**How it showed.** `status` of a finished job's backup gave step 0 without `backup_error`, and `predict` scored with it.

**Cause.** A step had one manifest, and readers skip a damaged one.

**Fix.** Every manifest is written twice, as that of an edit was, and a leader replaces a missing copy. An edit now skips two numbers, so that a deposed leader's two copies cannot replace it. If a reader still skips a step, which damaged shards cause too, `backup_error` names it.

**Tests.** `test_one_damaged_or_lost_manifest_does_not_move_the_backup_back`, `test_the_status_names_a_damaged_step_that_readers_skip`. Three tests that removed "the" manifest of a step now remove both.

**Cost.** One more write for each backup. A backup of an earlier release has one copy until a leader continues it.
