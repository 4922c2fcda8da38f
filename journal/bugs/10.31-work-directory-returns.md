# A power loss brought back the work directory of a finished `prepare`

**Found by** the independent test of disk faults. It had raw categories, at a mount point inside the dataset.

**Cause.** No fsync followed its deletion.

**Fix.** Its parent is synced. The deletion is repeated if a late task has added a file.

**Test.** `test_deletion_of_the_work_directory_is_made_durable`.

**Cost.** One fsync.
