# A backup kept a damaged step instead of an intact one

**Found by** the independent review of the backup's cleanup. A resume skipped the damaged step 200, backed up step 300, and deleted step 100. One more damaged file then left no step.

**Cause.** `delete_old_steps` counted every step that had files.

**Fix.** It keeps the newest step and the next intact one. It deletes the shards of a damaged step between them, because a third step could fill a disk that was sized for two.
That step's manifest stays, since it may have an edit.

The first form also deleted a step whose read failed, which the independent test of this fix pointed out. Such a step now counts as intact.

**Cost.** A leader's first cleanup hashes one more step, unless the leader has written or checked it.

**Tests.** `test_a_damaged_step_does_not_displace_an_intact_one` and `test_a_failed_read_deletes_no_recent_step`.
