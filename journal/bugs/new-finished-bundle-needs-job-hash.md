# A finished bundle needed the job hash for `--expect`

**Found by.** The independent test of the last data fixes.

**Symptom.** `verify --expect CHAIN_HASH` exited with 2 for a finished run of 20 steps with an exclusion from step 21. Commit e7e2432 accepted it.

**Cause.** The [check of pending exclusions](new-chain-hash-omits-pending-exclusion.md) also counted those that no step of the job can reach.

**Fix.** It counts only exclusions up to `steps`, which the chain covers and no edit changes. For the others `verify` prints that they are not verified, as it does for the lineage, from which they carry over.

**Test.** `test_chain_hash_verifies_a_finished_bundle_with_a_later_exclusion`.

**Cost.** As in e7e2432, only the job hash or the bundle hash detects an edit of such an exclusion.
