# Stable machines that left without a coordinator filled the remaining disks

**Found by** the independent test with a record of clients' requests. Its first fix covered only a leave of up to half of the stable machines.

**How it showed.** The leaving machines put an unexported run on the others, which then lacked room for the current job's archives. The job paused.

**Cause.** The leader stored each machine's reserve in its list of peers, for a guessed number of remaining machines.

**Fix.** The list has the job's total need instead (`JobSpace`). A sender counts the peers that answer that they stay, and names that count in each offer.
The receiver divides the need with the leader's own function, also for the stable machines' copies, which it had ignored. The earlier guess remains as a lower limit, because the notices of one group can be seconds apart.

**Not chosen.** A reserve for the smallest cluster that may train: with the default `--min-workers`, each of 64 disks would keep 43 GB for the weekly job, and ordinary leaves would exit with 6.

**What remains** is the same as with a leader. A copy that fitted, and so released a disk, stays if still more machines leave later. Until that later notice, the history equals one without it, in which the leave must exit with 0.

**Tests.** `test_receiver_without_a_leader_leaves_room_for_its_share_among_those_that_stay` in `tests/cluster/test_handover_release.py`, and `test_peer_list_gives_the_leaders_reserve_for_any_remaining_machines` in `tests/simulation/test_inactive_run_repair.py`.

**Cost.** With tight disks, such a leave exits with 6 instead.
