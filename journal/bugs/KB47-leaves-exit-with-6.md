# A planned leave exited with 6 instead of handing over

**Found by** the independent test of a machine's lifecycle, and a comparison with d4ffc713. There were three cases.

## Most voters' disks are full: fixed

**Cause.** A vote moves by a record on a write quorum of the old voters. A full disk could not store it, and the leader sent none to a quarantined machine.

**Fix.** Each data directory has a file that reserves 256 KiB. A worker frees it for the duration of a promise, or of a record in which it does not vote, if that has failed for lack of space. A switch of runs frees it too, so that the workers can start.
During any leave, the leader sends records to former voters whose quarantine is for their disk or their probation, and gives up after four failures [in one quarantine](leave-gives-up-on-full-voters.md).
The first version did so only for the leaving machines. The independent test of the fixes showed that one of three full voters then still exited with 6.
After a switch of runs, the leave also makes the leader write the record that completes the earlier run's adoption.

It still exits with 6 if the record does not fit that space either: another program takes it in that moment, or the disk lacks that much of the ledger. Releasing the disk without the record is unsafe. Started again, the old voters would be a quorum that knows nothing of the new ones.

**Tests.** `tests/faults/test_full_voters.py`, on ext4 without a free block, and `test_quarantined_voters_with_full_disks_hand_over_to_new_machines` in `tests/simulation/test_overlapping_leaves.py`.

**Cost.** 256 KiB on each disk.

## Another voter of an unexported inactive run is lost: fixed for a finished run

**Cause.** An [adoption](../cluster-record.md) needs every voter, because an absent one may know a later step. No step follows a job's last one.

**Fix.** Once one of its voters leaves, a run whose last step is published is adopted without the absent voters. The present ones are its predecessors, so none is released before the adoption is stored.

**Test.** `tests/cli/test_leaves_with_lost_voters.py`, which deletes the released disks and exports the run.

**An unfinished run cannot be adopted so.** Let A and B be present, and C absent.

| History | What is right |
|---|---|
| C's disk is lost | The head is that of A and B |
| A and B were down and were retired, and C published later steps with new machines | The head is later, and only C's side knows it |

A and B have the same bytes in both, and the next job's store knows nothing of that run. After an adoption, the run's next leader would need nobody from C's side, and in the second history would move the saved step back.

So no adoption that forgets C is safe.

**An attempt that keeps C failed.** If A and B were a read quorum, a leave adopted the run with C as an [unconfirmed voter](../skipped-voters.md), so that its next leader withholds the steps until C is heard or retired. The expected failure then passed. But:

| Check | Result |
|---|---|
| On real processes, the disks of A and B are deleted, and the run returns with its own store | `saved_step` is withheld until `retire`. With those disks it is answered at once, so exit code 0 released something that the receivers lack |
| C returns with a record of step 9 that it does not know to be published, as in the second history; run on the rules alone | The adoption of step 5 has the higher order, and outranks it |
| The same, if C's entry is preferred | The adoption waits for the released A and B, or for `retire --accept-unknown-saves`. C has the same bytes if that record was never published, which one crash of a leader causes |

The first could be exempted by the store's record. The other two need the entry to speak for each released voter, with its promise and last record, under a second order beside the listing record's.
That is a transfer of single votes, as in d4ffc713, which was [removed](../cluster-record.md#problem) after it had left votes on released disks and revived deleted runs. I undid the attempt.

**An attempt at that transfer failed too.** A prototype gave D and E the directories of A and B for that run, each with its disk id, promise and records, and a new restore marker. On real processes, with the run stopped at step 5:

| Check | Result |
|---|---|
| The run returns on D and E with its own store | It resumes without `retire`, and publishes step 9 |
| Then D and E are down, and A, B and C start with an empty store | All three voters answer, so the same run has `saved_step` 5 |

A sender that dies after the receiver's write still has its vote, so each vote exists twice and the saved step moves back. If the sender erases it first, the same crash loses the vote.
A safe transfer has two durable phases on each side, which every reader of a vote must know, and needs a distinct receiver in the right zone for each vote. That is the second protocol again, outside the model check.
This is no proof that it cannot be built. I dropped it, because its mistakes move a saved step back, and exit code 6 loses nothing.

The disks are kept, the status names C, and `retire` ends the wait. The run's return with an empty store needs that `retire` in any design.

## An idle job would shrink to two machines: fixed for a finished job

**Fix.** The votes of a finished job move to two machines. A new leader then needs only one of those two, so any two of the last three machines still resume it. No step follows the last one, so two such leaders agree.
An adopted run has the same voters, but would need both. The independent test of the fixes showed that for a stopped one, so three voters stay while an earlier run is unfinished; the proof below applies to that run.
At first they also stayed for a finished one that was unexported. Its leader now needs only one of the two as well.

**Test.** `test_finished_job_shrinks_to_two_machines_and_resumes_with_any_two` in `tests/simulation/test_overlapping_leaves.py`, and `test_finished_job_shrinks_to_two_machines_beside_an_unexported_finished_run` in `tests/cli/test_leaves_with_lost_voters.py`. Both failed before.

**A job that can go on has no fix.** Let A of the voters A, B and C get SIGTERM while the job is stopped, paused or failed. Nothing yet tells these histories apart:

| History | What the manual promises |
|---|---|
| A exits with 0, and its disk is released. Later B is lost | Losses at different times do not add up, so the leader goes on with C and a new machine. C alone is then a write quorum |
| The cluster is shut down in turn. Later A and B start, with the store | An idle job keeps three voters, and two of them resume it ([1.18](1.18-status-poll-removes-voters.md)). A and B are then a read quorum |

Those two quorums share no machine, so a protocol that grants both lets two leaders publish without hearing of each other. The manual decides for the second, and exit code 6 says that the disk still has a vote.

A completed ring replay counts as a finished run, [also if its bundle is unfinished](replay-of-unfinished-bundle-keeps-voters.md).
