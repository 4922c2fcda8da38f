# A starting standby exited with 2 when the leader deleted an old backup manifest

**Found by** the independent test of the last fixes, with etcd and SeaweedFS.

**Cause.** The check at the start lists the manifests, and reads each with If-Match. SeaweedFS answers 412 for a deleted object, and `PreconditionError` is an input error.

**Fix.** The coordinator starts as in an outage of the store, and checks the path before its first backup.

**Test.** `tests/cluster/coordinator/test_backup_content.py::test_a_deletion_by_the_leader_does_not_prevent_a_start`.
