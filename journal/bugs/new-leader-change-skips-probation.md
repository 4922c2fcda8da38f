# Joiners skipped their probation at a change of leader

**Found by** the independent test of the cluster. Two quarantined joiners without the dataset entered the new leader's first generation, and failed the job.

**Cause.** A new leader knew no admitted workers, so it started with all that were connected.

**Fix.** Before a term's first generation, the machines with a worker that has been in a generation count as admitted. The others pass a probation.
They still enter without one if the members do not suffice, as under one leader.

**What failed.** This fix was undone once, because the simulator's history of seed 2526 stayed paused with it. That was a
[fault of the simulated operator](../changed-tests-review.md), which the changed timing had only reached. The first form also required a generation that still ran,
so one crash during the change of leader ended the protection.
The independent test of this fix showed that joiners also ended the wait for a late member, and so made themselves necessary. That wait now counts only former members.

**Test.** `tests/simulation/test_probation.py`.

**Cost.** One more generation change if machines join while there is no leader.

**With `--replicas 2`,** a member that was absent for over T/2 left one copy of some chunks, and the new leader then started with the joiners too. So did a running leader after a crash.
That rule is for a member that restarts. If a new machine is connected, the generation now starts with the remaining members: `test_joiners_pass_their_probation_if_a_late_member_leaves_one_replica`.
