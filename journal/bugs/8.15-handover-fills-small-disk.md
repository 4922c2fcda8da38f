# A handover filled one disk although two others had room

**Found by** the independent test of machines' leaves and run switches.

**How it showed.** That machine stayed quarantined, and a job that needed it stayed paused.

**Cause.** Receivers were chosen by a hash alone.

**Fix.** Besides [the receiver's limit](8.14-handovers-fill-stable-disks.md), a disk with less than half the room of the second largest is chosen last, unless it has 16 times the sender's share.

**Test.** `test_small_disk_gets_no_copies_while_two_others_have_room` in `tests/cluster/test_handover_release.py` failed before.

**Cost.** None.
