# A stop exited with 0 without a backup while the saved step was unknown

**Found by** the independent test of the cluster. A restarted coordinator lacked a read quorum. `stop` and SIGTERM exited with 0, although readers had seen step 493 and the backup had step 0.

**Cause.** A term that had published nothing counted as having nothing to back up.

**Fix.** After a stop request, such a term compares the backup by content with the newest record that its store or any connected machine has. If the backup lacks that record,
it waits one failure timeout for the machines, and the exit code is 5. A complete backup still gives 0, so restarting the coordinator of an ended job and terminating it is no error.

**Test.** `tests/cluster/coordinator/test_backup_revisions.py::test_a_stop_without_the_machines_succeeds_only_with_a_complete_backup`.
