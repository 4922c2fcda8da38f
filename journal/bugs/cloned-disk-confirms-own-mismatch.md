# A faulty machine confirmed its own mismatch beside a healthy clone

**Found by** reading the code, and shown with the scheduler's simulated machines. Two machines of a parallel replay came from one disk image, and an honest bundle got `mismatch`.

**Cause.** The scheduler knows a machine by its disk id. So it saw no other machine, and both computed the same intervals.

**Fix.** If an earlier name of a disk id reports again after a later one, each further name gets its own id. A renamed machine keeps its id, and so its snapshots and its blame. Clones with one name send the same identity, and still count as one.

**Test.** `test_a_mismatch_is_confirmed_by_another_machine_from_the_same_disk_image` in tests/replay/test_interval_scheduler.py.

**Cost.** After a restart of the coordinator, clones may swap their ids, and then repeat an interval from its start.
