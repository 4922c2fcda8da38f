# A short outage of a zone filled every disk

**Found by** the independent test of faults under load. With disks of 1.3 times the planned size, the job stayed stuck after an outage of 10 s.

**Cause.** The repair ignored free space, and nothing deleted its copies when the zone returned.

**Fix.** Each round has a budget that leaves room for the later saves and archives. A tight disk deletes surplus copies, after reading each chunk from its other holders. Reserving the archives' room for spare saves too was wrong: those are temporary, and an existing test showed it.

**Test.** `tests/simulation/test_tight_disks.py::test_third_copies_leave_room_for_the_later_archives`, `tests/simulation/test_tight_disks.py::test_surplus_copies_are_deleted_only_from_tight_disks`. The script passes. Cost: on tight disks an archive keeps two copies during an outage instead of three.
