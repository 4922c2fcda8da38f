# A handover counted deleted copies

**Found by** the independent test of a job's lifecycle. The last holder of an archive was released.

**Cause.** The leader trusted listings up to 12T old. No listing shows a damaged copy either.

**Fix.** The remaining machines read and hash each copy that counts.

**Test.** `tests/cli/test_planned_leaves.py::test_deleted_and_damaged_copies_on_remaining_machines_do_not_count`. The script passes. Cost: twice the leaver's data is read from the remaining disks.
