# A stop after the job's end did not compare the backup

**Found by** the independent test of the backup and audit fixes. The backup of a finished job was deleted, and `stop` and SIGTERM exited with 0 without rewriting it.

**Cause.** After the last backup, the comparison ran only every `--backup-interval`.

**Fix.** `stop`, SIGTERM to the leader, and the release of workers in a shutdown each repeat a last backup that has succeeded, and wait for it. The third had the same gap.
Only the answer to `stop` says `running` meanwhile, so other readers never see `finished` turn back. A backup that is already failing is not waited for again,
or the requests that `stop` repeats could extend the wait without end.

**Tests.** `test_a_stop_after_the_end_rewrites_a_deleted_backup` and the two tests after it in `tests/cluster/coordinator/test_backup_revisions.py`.

**Cost.** One listing of the backup for each command; unchanged files are not hashed again. During an outage of the store, these commands now wait six failure timeouts and exit with 5,
although the backup may be intact. That is deliberate: exit code 0 tells the operator that the disks may go, and the periodic comparison already had that effect.
