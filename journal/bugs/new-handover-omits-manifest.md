# A handover confirmed a history that lacked a manifest

**Found by** the independent test of the core. The first of two leavers had a damaged manifest in `runs/`. Both exited with 0, and no remaining machine had it, although the second's was intact.

**Cause.** A receiver checked only its job, ledger and record, so it asked the second leaver for nothing.

**Fix.** An offer names the sender's intact manifests, lineage and excluded values. A receiver confirms only when it has all of those that its record names.

**Test.** `tests/cluster/test_vote_transfers.py::test_second_leaver_supplies_a_manifest_that_the_first_had_damaged`.

**Cost.** The sender reads its history once more for each offer.
