# The next job changed the best step of the previous job's backup

**Found by** the independent test of unattended jobs.

**How it showed.** Week 2 started with week 1's `--backup` during an outage, so it was not refused. Its backups failed, but its event log was written there. `export BACKUP --step best` gave step 400 instead of 50.

**Cause.** The results had a writer of their own, which did not claim the directory. Readers took any result, whatever its weights hash.

**Fix.** That writer is deleted. The results are content of the backup, like the record, and `write_backup` writes them after its claim. An earlier note feared that this verifies every archive for each result, but those checks are cached by file version.
Readers drop each result whose weights hash is not in the ledger, which also repairs backups and bundles that have foreign results already.

**Test.** `test_another_job_neither_writes_results_to_a_backup_nor_changes_its_best_step`.

**Cost.** `status` of a validated run's files reads the whole ledger.
