# A paused leader answered with its retired voters

**Found by** the independent check of clients' records: a suspended zone resumed, and its leader answered step 74 after 200.

**Cause.** Only the voters confirmed a read, and retired ones have promised no higher epoch.

**Fix.** With a shared store, each round of confirmations also reads the lease. A bound on the age of the lease was rejected: a follower may take it early, and the clock of a suspended machine may stop.

**Test.** `test_paused_leader_answers_no_reader_after_its_voters_were_retired`.

**Cost.** One read of the store for each round, and `saved_step` is null while the store does not answer.
