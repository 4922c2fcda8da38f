# A bad sector in the coordinator's history prevented every start

**Found by** the independent test of disk faults.

**How it showed.** With EIO for `history/state.json`, or with `--store` for the ledger, each start exited with 1, although the machines had the history.

**Cause.** Two checks read that history before the term, which would have replaced it, and handled no media error.

**Fix.** Both take a media error as they take other damage. The store's record and the machines still decide whether the job is the run's.

**Test.** `test_the_history_is_replaced_from_a_machine`.
