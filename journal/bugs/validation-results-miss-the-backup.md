# A command exited 0 although its backup lacked the last validation results

**Found by** a review of the unattended coordinator.

**How it showed.** The last backup precedes the last evaluation, so the validator writes the event log again. If that write failed, it logged a warning, and the coordinator exited with 0.
`export BACKUP --step best` then chose among fewer steps, or among none.

**Cause.** Results were designed as a cache that a leader can recompute, so their write was treated as optional. But a backup is read when no leader is left.
Three more paths had the same assumption: SIGTERM did not wait for the write, a restart did not repeat it because it had nothing to evaluate, and a repeated command with a written bundle compared only the backup's checkpoints.

**Fix.** The write is part of the last backup: it is retried for 6T, sets `backup_error`, and gives exit code 5. Every start writes the results that it finds. The written log is checked for each result, because a full disk drops events silently.
Counting the results as content of the backup would have reused its scheduler, but would verify every archive again for each result.

**Test.** `test_results_that_the_backup_lacks_fail_the_command_and_the_next_start_writes_them`, for `--exit-when-done`, `--output` and SIGTERM.
