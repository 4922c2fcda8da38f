# A new leader adopted a damaged manifest

**Found by.** Not recorded when it was fixed. The entry and its test were written afterwards, from the change.

**Cause.** A leader without its own copy of the history loads one from a machine. It checked the ledger's chain and the job's hash, but took the manifests by their keys.
A manifest that was damaged after the machine had read it thus entered the history, and ended the term when the leader's own check found it.

**Fix.** `Discovery.receive_history` drops each manifest that does not have its hash. The [repair of missing manifests](6.7-damaged-coordinator-manifest.md) fetches it again.

**Test.** `test_new_leader_drops_a_damaged_manifest_of_the_history_that_it_loads`, which fails without the fix.
