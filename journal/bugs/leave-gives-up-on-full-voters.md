# A leave gave up on full voters before their replacements had joined

**Found by** CI: `test_voters_with_full_disks_hand_over_to_new_machines[False-1]` failed about once in 20 runs under load.

**How it showed.** Three voters had full disks, and one left while three new machines were starting. It exited with 6, and the job stayed paused with two of the old voters "missing".

**Cause.** During a leave, the leader sends records to full voters, and [gives up](KB47-leaves-exit-with-6.md) on one after four failures. It counted two kinds that say nothing about the reserved space, which is only for a record in which the machine does not vote.

1. With fewer than two usable machines, no new record is proposed. The leader resent the old proposal, which still named the full machine, and so had its four failures within 60 ms.
2. At the end of each quarantine, the machine is tried as a voter again, and fails. Four of these fit into a leave if T is short or the replacements are late.

**Fix.** A full machine is no recipient of a proposal that names it, as outside a leave. Each quarantine begins a new count.

The first candidate only skipped the write. It passed the real test 40 times, but the machine then still counted as a recipient that answers.
In the simulator, the leader took that for a [stalled proposal](new-ignored-proposal-stalls.md), and ended with a `CorruptionError` after 3T.

**Tests.** In `tests/simulation/test_overlapping_leaves.py`, whose full disks now have reserved space: `test_full_voters_hand_over_to_machines_that_join_one_by_one` fails without either part.
`test_full_voter_without_replacements_keeps_its_disk_and_the_job_resumes` fails with the first candidate.

**Cost.** During a leave, a disk that stores no record gets up to four writes in each quarantine, instead of four in all.
