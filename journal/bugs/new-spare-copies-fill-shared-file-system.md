# Spare copies filled a shared file system

**Found by** the independent test of the fixes to the operator's tools. Four machines had their data directories on one file system, as in the Slurm example, and the job stalled on a full disk.
That was a regression of spare copies below six machines; larger clusters had the same mistake before.

**Cause.** Each machine reported the whole free space, and it counted once for each.

**Fix.** A machine also reports an id of its file system: the source of a network mount, or else the boot id and the device. Spare copies need room for all machines with that id.
A network file system of an unknown type is recognized only within one host.

**Test.** `tests/simulation/test_tight_disks.py::test_spare_copies_of_archives_do_not_fill_a_shared_file_system`.
