# A notice to all preemptible machines filled the stable disks

**Found by** the independent test of machines' leaves and run switches.

**How it showed.** The voters could not store a record, and the job stayed paused after new machines had joined.

**Cause.** Each sender planned with all free space but 1 MiB, and the receiver had no limit.

**Fix.** The receiver claims the space at each write. A recent save leaves room for one more; archives and inactive runs leave room for all three rolling saves, and inactive runs also for [the rest of the job](new-sweep-takes-room.md). The leader names the size of a share, for the machines that `--min-workers` needs.
Without a leader, the receiver measures its own saves. Concurrent senders of one chunk store it once.

**Test.** `test_concurrent_senders_leave_room_for_the_receivers_saves` and `test_receiver_leaves_the_room_that_the_leader_names` in `tests/cluster/test_handover_release.py` failed before.

**Cost.** A leave that would have filled a disk exits with 6.
