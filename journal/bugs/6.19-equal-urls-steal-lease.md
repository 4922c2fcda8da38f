# Two coordinators with one URL took the lease from each other

**Found by.** The independent test of the connectors.

**How it showed.** Terms started continually.

**Cause.** An equal URL was taken as proof that the holder was a dead predecessor.

**Fix.** The lease names its owner by the kernel's boot id, the run directory's device and inode, and the URL. The directory's lock proves that such a predecessor is dead.

**Test.** `test_candidates_with_one_url_do_not_take_the_lease_from_each_other`.

**Cost.** With `--store`, a killed coordinator's successor with a new run directory, or after a reboot, waits for the 4 s of the lease.
