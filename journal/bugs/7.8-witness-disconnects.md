# A later step was forgotten with its witness

**Found by** the independent test of machines and their runs: the leader answered step 50 while the machine that had reported step 100 restarted.

**Cause.** Only connected machines were evidence.

**Fix.** `choose_head` also gets the publications and retirements that machines have reported earlier.

**Test.** `test_leader_remembers_a_later_step_after_its_witness_disconnects`.

**Cost.** None measured.
