# Voters stored a broken hash chain

**Found by.** The independent test of faulty hardware.

**How it showed.** A bit of an old entry flipped in the leader. New machines stored that ledger, and after the old ones had left no leader could load it.

**Cause.** A voter checked only the first and the last entry.

**Fix.** A voter, and the coordinator's own copy, check every link. The voter answers with the broken step. The leader checks that one
entry: if it is damaged, the term ends and the next one reads a disk; if not, the voter is quarantined. So a faulty voter cannot end terms forever.
After such an end the chain in the coordinator's directory is checked too, because earlier releases may have stored it broken.

**Test.** `test_broken_chain_is_not_stored` and `test_wrong_ledger_entry_reaches_no_new_voter`.

**Cost.** One more SHA-256 of each entry on each voter, and in the coordinator.

**Reruns.** The script passed 19 of 20 times. In the other run no ledger was damaged, but the second coordinator kept no term. The checkout was updated
at about the moment when that process started, which is the likely cause; its log was not kept. The last ten runs had an unchanged checkout.
