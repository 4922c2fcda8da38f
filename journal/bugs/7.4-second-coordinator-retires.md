# A second coordinator retired live voters

**Found by** the independent check of clients' records: a restarted SQLite coordinator retired the voters of its successor, and answered step 101 after 900.

**Cause.** A store with a record counted as current, and voters that follow another coordinator as absent.

**Fix.** A private store is no proof. The leader retires nobody, and withholds its steps ([skipped-voters.md](../skipped-voters.md)).

**Test.** `test_earlier_coordinator_shows_no_step_without_its_voters`, `test_withheld_steps_are_shown_after_proof_or_retire`, `tests/simulation/test_unattended_faults.py`.

**Cost.** With the default store, `--retire-after` shows steps only with `--backup`.
