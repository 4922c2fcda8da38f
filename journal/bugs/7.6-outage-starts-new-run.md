# A short outage of the backup began a new run

**Found by** the independent test of unattended jobs: the store answered 503, or took 1 s for each request, while the coordinator started.

**Cause.** An error or 2 s meant "no run", and the backup was read once for each term.

**Fix.** The backup and `--output` are unknown until they answer, and `choose_head` waits for them if the store has no record.

**Test.** `test_no_new_run_begins_while_the_backup_is_unread`, `test_backup_that_answers_late_prevents_a_new_run`.

**Cost.** A first start waits for an outage of either to end.
