# A stopped and exported run could not be resumed after its machines were replaced

**Found by** the independent test of the cluster. The run's coordinator waited for two machines that had completed their handover.

**Cause.** A handover skips the chunks of an exported run in `runs/`, and skipped its votes too.

**Fix.** Its [votes move](new-departed-voters-keep-their-votes.md), with the ledger. A failure to move them does not hold up the leave, because a bundle has the run.

**Test.** `tests/cluster/test_vote_transfers.py::test_votes_of_an_exported_run_move_too`.
