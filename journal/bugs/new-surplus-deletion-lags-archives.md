# Surplus copies were deleted more slowly than archives were added

**Found by** the independent test of the [bounded reservation](new-spare-copies-reserve-all-archives.md), which relies on those deletions.

**How it showed.** Six machines with tight disks and `--archive-interval 2` paused repeatedly with "No space left on device", in 3 of 3 runs. No data was lost.

**Cause.** A machine stops deleting once three saves and 16 archives fit, and the leader then skipped it for 12 failure timeouts, although the deletion had succeeded.

**Fix.** A machine that had surplus copies is asked again after the next archive. One without any still waits, so a full cluster does not scan all archives in every round.

**Reruns.** With `--archive-interval 12`, the earlier code paused at step 1,293, and this one reached step 1,920 without a quarantine. The original script still pauses:
its several archives a second use up the reserve of 16 within a round or two. It stands for a job with more than 2,000 archives, or for another program that fills the disks.

**Test.** `test_tight_disk_deletes_surplus_copies_as_fast_as_archives_are_added` in `tests/simulation/test_tight_disks.py` failed before.

## Several archives a second

A later reading found three more causes.

| Cause | Change | Test |
|---|---|---|
| The reserve of 16 archives ignored their rate. | It also has as many as the last 12T added. | `test_deletions_free_room_for_the_archives_until_the_next_probe` |
| Deletions started only while the publisher was idle. | They no longer wait for it. | None of its own |
| The first machines of a round got all surplus copies, and the others waited for its end. | The order rotates with each archive. | `test_one_round_frees_space_on_every_disk`, which failed before |

Six real machines ran with `--archive-interval 2`. At step 1,000 of 1,400, each tmpfs disk was shrunk to room for 30 more archives. The host was overloaded.

| Code | Step 120 s later | Events of a full disk |
|---|---|---|
| d4ffc713 | 1,206; 1,398; finished | 10; 13; 0 |
| The first change | Finished | 4 |
| The first two | Finished; 1,390 | 6; 6 |
| All three, shrunk at step 360 of 520 | Finished | 2 |

Ten more runs, six of new code and four of d4ffc713, reached the script's own timeout without a result, and were not diagnosed.
So a gain is not established, and disks still run full for a moment. One known cause remains: a non-voter reports its free space only every 12T, so the leader learns late that something else has taken it.

The independent test of the cluster record looked for a lasting pause, and found none. Its six machines had disks of about 170 MiB, shrunk at step 640 of 900 to 3% and to 0.3% of free space.
The two jobs finished within 40 s, one with a quarantined machine. That does not explain the ten timeouts, whose script it did not have.

## The expected failure

The review of the open bugs first guessed the non-voter's late report, and could not reproduce it in the simulator. With room for 20 saves and about four archives a second,
deletions came in time for voters and non-voters in 8 of 8 runs. The leader probes every disk after each round of copies, and those rounds were short.

It takes a slow round. With copies delayed by 0, 2, 5 and 8 s, the disk became full in 0, 0, 1 and 2 of 2 runs.
`test_surplus_copies_are_deleted_before_a_shrunk_disk_is_full` has the first and the last.
Temporary patches showed two causes. Letting `Repair.delete_surplus` run during a round kept a voter's disk from filling. A non-voter also needed a probe every second, which alone helped neither.
Whether they caused the real runs' pauses is unknown.

**Fix.** Deletions have their own worker thread and their own answer, `SurplusDeleted`; with the shared `ChunksCopied`, the end of a deletion would have ended the round of copies.
Only rounds of deletions exclude each other. During a round of copies, each new archive probes all disks, at most every 0.4T. The test now passes for a voter and a non-voter.
