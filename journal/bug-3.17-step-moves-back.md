# The published step moved back with an old disk and an old or lost store

**Found by** the model check, after which the promise was narrowed. The independent test of hardware faults showed it on real processes.

**Cause.** Among two to four voters, a read quorum shares one voter with a write quorum. If that disk is rolled back, only the store reveals a change of voters.

**Fix.** The leader now uses four more kinds of evidence:

1. A machine with a later record or epoch than the store shows that the store is old. The leader then waits for all of fewer than five voters.
2. So does a coordinator's directory that was restored file by file. The SQLite store has the ctime of a marker file, which no copy can keep.
3. If zones leave fewer than five voters, the record names up to five machines of each zone. With a voter absent, the leader needs all zones but one, or a read quorum of those machines.
4. The newest record of `--backup` counts as published. If it is ahead, the leader waits for its voters, and shows no earlier step.

**What failed.** The first form of rule 3 looked only at the newest record's voters. The model check found an abandoned record whose voters all answer, while a voter of its
predecessor is absent. The rule now covers all live memberships. A majority of the machine count was rejected on paper: a non-voter's copy may be 2T old, and unequal zones would not survive the largest one.

**No fix is possible** for the rest. Take the voters A and B. In history 1, A, B and the coordinator stop at step 20, and the store is lost. In history 2, B stops at step 20,
C joins, A and C publish step 60, all stop, the store is lost, and A's disk is restored to step 20. Then A, B and the coordinator start. Every byte that they can read is the same in both,
and none has heard of C. The manual requires an answer in history 1, which is step 20, so history 2 gets the same one. The same holds for three voters with an etcd snapshot or a
block-level snapshot of the store. A marker file on each worker's disk could tell a file-level restore of A, but the leader would still not know whom to wait for.

**Tests.** `tests/simulation/test_head_evidence.py`, whose `test_step_does_not_move_back_without_any_evidence` is the expected failure; the model check's `zones_store_and_disk`.

**Cost.** A new leader waits in more cases, until the machines return or are retired. With three zones of two, it does not start without a voter and a machine of another zone.
