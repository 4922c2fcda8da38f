# A surplus deletion relied on copies that a power loss could take

**Found by** the reading of the independent test of disk faults, and shown with the real deletion and store in one process.

**Cause.** A chunk file is visible after its rename, and durable only after its directory's fsync, which may fail or be cut off by a kill. The deleting worker only read the other copies. A handover already syncs that directory.

**Fix.** The deleting worker asks for durable copies, and their machine syncs the step's directory before it serves any. If that fails, nothing is deleted.
A probe still lists such a file. That can only delay a further copy: a step is published on its writers' reports, which follow the fsync.

**Test.** `test_surplus_copy_stays_until_the_other_ones_are_durable` failed before.

**Cost.** One fsync of a directory for each deleted file, on each machine that keeps a copy.
