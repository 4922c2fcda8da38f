# The published step moved back with an old disk and an old or lost store

**Found by** the model check, after which the promise was narrowed. The independent test of hardware faults showed it on real processes.

**Cause.** Among two to four voters, a read quorum shares one voter with a write quorum. If that disk is rolled back, only the store reveals a change of voters.

**Fix.** The leader now uses six more kinds of evidence:

1. A machine with a later record or epoch than the store shows that the store is old. The leader then waits for all of fewer than five voters.
2. So does a coordinator's directory that was restored file by file. The SQLite store has the ctime of a marker file, which no copy can keep.
3. If zones leave fewer than five voters, the record names up to five machines of each zone. With a voter absent, the leader needs all zones but one, or a read quorum of those machines.
4. The newest record of `--backup` counts as published. If it is ahead, the leader waits for its voters, and shows no earlier step.
5. Each data directory has a [marker](new-store-restored-with-new-time.md) too, and reports a restore until it has a later publication. If one of fewer than five voters does, the leader waits for all of them, with any store.
6. One of two voters is a write quorum. If its disk is restored or empty, and the store is too, nothing shows whether the other was replaced. The leader waits for `retire --accept-unknown-saves`.
   `train` is exempt, because it knows all its machines. So is a cluster in which a machine has a record with more voters: the manual promises that three machines, of which
   one has left, survive a lost store and an old disk. The first form of this rule blocked that, and a fault test showed it.

**What failed.** The first form of rule 3 looked only at the newest record's voters. The model check found an abandoned record whose voters all answer, while a voter of its
predecessor is absent. The rule now covers all live memberships. A majority of the machine count was rejected on paper: a non-voter's copy may be 2T old, and unequal zones would not survive the largest one.

Rules 5 and 6 were first rejected, because the leader would not know whom to wait for. That was wrong: it can wait for the operator.
At first any later published record cleared the report. The independent test of this fix cleared it with an outdated peer's handover, so now only a leader's publication does.

**No fix is possible** for a restore that leaves no trace, as from a snapshot of the block device, on both the disk and the store.

- Take the voters A and B. In history 1, all stop at step 20, and the store is lost. In history 2, B stops at step 20, C joins, A and C publish step 60, all stop, the store is lost,
  and A's disk is restored. Then A, B and the coordinator start. Every byte that they can read is the same in both, and none has heard of C, so none can ask it. A lost store with intact disks must be survived,
  so history 1 gets step 20, and so does history 2.
- Take three voters, of which two restart with the coordinator. Distrusting every process that has restarted would be safe. But the manual promises that a shutdown of a stopped job
  keeps the voters so that two of three resume it, and that the loss of one of three zones leaves a read quorum. Snapshots from that shutdown give the same bytes.
  Only a restart reveals a snapshot, and here the restart is legal.
- More voters do not help: below five machines there are none, and no five to eight voters keep such a quorum without one of three zones.

The model check shows one more limit of rule 6: a replaced leader that still runs with its own store can use the restored disk, which has forgotten its promise.

**Tests.** `tests/simulation/test_head_evidence.py`, whose `test_step_does_not_move_back_without_any_evidence` is the expected failure; `tests/cluster/test_restored_disk.py`; the model check's
`zones_store_and_disk`, `store_and_restored_files` and `lost_store_and_disk_of_2`.

**Cost.** A new leader waits in more cases, until the machines return or are retired. With three zones of two, it does not start without a voter and a machine of another zone.
A cluster of two that loses or copies the store and one disk needs the operator. Each change of voters takes three more fsyncs on each voter.
