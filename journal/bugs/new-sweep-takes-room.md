# Copies of an earlier run took the room of the current job

**Found by** the independent test of this round's fixes, before any release.

**How it showed.** After a loss, the sweep filled the disks. The current job later lacked room for its archives, or for its copies on the stable machines.

**Cause.** The receiver left room only for three rolling saves at an equal share.

**Fix.** The leader names a `SpaceReserve`: one save, the later archives and spare saves, and a stable machine's share. A copy of an inactive run leaves all three free. A handover counts up to 16 later archives, and a sweep up to 2000. In a sweep, a finished job leaves room for the saves of a next one, but not for its archives: that reserve kept a small run at one copy.
Without a leader, the receiver [computes it](leaderless-leave-fills-disks.md) from its last peer list. An estimate from its own disk failed: its share grows when the others leave, and only voters have a record.

**Test.** `test_sweep_leaves_room_for_the_archives_and_the_stable_copies` in `tests/simulation/test_inactive_run_repair.py` failed before.
`test_only_an_inactive_run_leaves_room_for_the_rest_of_the_job` in `tests/cluster/test_handover_release.py` covers the receiver. `test_receiver_without_a_leader_leaves_room_for_later_archives` there covers that.

**Cost.** If the current job needs the room, the earlier run is not repaired, and a leave of its holder exits with 6.
