# `--retire-after` set aside the only ledger

**Found by** the independent test of machines and their runs: a standby without a ledger retired three voters, which returned and renamed `history/`.

**Cause.** The timer retired at once, and the refusal was sent at admission.

**Fix.** Overdue voters are retired only when the leader has a head with a ledger. Until then even a retired disk is probed, and may supply it. A machine renames its history only after a publication with the whole ledger.

**Test.** `test_overdue_voters_keep_the_only_ledger`, `test_retired_voters_supply_the_only_ledger_before_they_set_it_aside`.

**Cost.** A retired machine rejoins only after a lost ledger has been recomputed.
