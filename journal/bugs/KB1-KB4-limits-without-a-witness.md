# The step moved back, or a new run began, without a witness

**Found by** the journal, the expected failures, and the independent test of the core, which broke the rule for a new `run_id` in three ways.

**Cause.** A lost or restored store meets retired voters, a restored disk or empty machines.

**Fix.** With `--backup`, each takeover and retirement is written there before a reader sees it, each other change of voters right after, and no leader without a store proceeds unread. Without a backup these cases remain; [skipped-voters.md](../skipped-voters.md) has the histories that cannot be told apart. The new `run_id` is removed.

**Test.** `test_backup_has_a_retirement_before_any_reader`, `test_backup_reveals_a_change_of_voters_after_its_last_step`, and the expected failures of `test_head_evidence.py`.

**Cost.** A retirement waits for the backup.
