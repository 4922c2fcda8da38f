# Retired machines received the only copies of a handover

**Found by** the independent test of the fixes to handovers. The leavers exited 0, the next leader refused the receivers, and the job recomputed from step 0.

**Cause.** Without a coordinator, a retired machine runs, and its [start notice](new-restarted-peers-look-like-shutdown.md) makes it a peer.

**Fix.** A leaving machine counts no disk that its record of the run lists as retired.

**Test.** `tests/cluster/test_vote_transfers.py::test_retired_disks_receive_nothing`.
