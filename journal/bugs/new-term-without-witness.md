# A term without the run's backup or store left no trace

**Found by** the independent test of the skipped voters: a coordinator led without `--backup`, or without `--store` during an outage of etcd. After the loss of its machines, the usual command answered an earlier step.

**Cause.** An unchanged backup or a lease counted as proof, although no rule made another leader use them.

**Fix.** Records name their witness, and whether the run has `--retire-after`. Only then is it a proof, and a takeover without it withholds its steps ([other-stores.md](../other-stores.md)).

**Tests.** `test_step_does_not_move_back_after_a_term_without_the_witness`, `test_leader_without_the_witness_shows_steps_after_a_restart_or_retire`.

**Cost.** After the permanent loss of both the witness and the store, one `retire --accept-unknown-saves`. Without `--retire-after`, a majority of new disks under old names needs `retire` before the last step is shown.
