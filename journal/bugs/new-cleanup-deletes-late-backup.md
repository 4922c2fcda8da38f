# The cleanup deleted a checkpoint whose manifest was in flight

**Found by** the independent test of the fixes to the operator's tools. A delayed request completed a backup during its deletion, so `status` gave step 275 and then step 4.
It was a regression of [the cleanup](new-failed-backups-accumulate.md).

**Cause.** A checkpoint without a manifest counted as abandoned, although the write of that manifest had an unknown outcome.

**Fix.** After the newest manifest, a leader deletes only its own uploads, and only if it has not sent their manifest or that was refused. The others go once a later manifest exists.

**Test.** `tests/cluster/coordinator/test_backup_revisions.py::test_a_checkpoint_whose_manifest_may_still_arrive_is_kept`.
