# A standby with `BACKUP --resume` exits with 2 when the leader deletes an old manifest

**Open.** No data is lost, and another start may succeed.

**Found by** the independent test of [the fix for the check at the start](bug-new-standby-exits-on-backup-cleanup.md), with SeaweedFS.

**Cause.** `BackupStore.read_history` lists again after a deletion, but `read_file` lets the 412 for a deleted object through. By reading, `status` and `export` of a live backup can fail likewise.

**Not tried.** `read_file` could return no bytes, but a 412 also means that an object was replaced, and an event log or marker would then read as missing. There was no time left to test that.

**Expected failure.** `tests/cluster/test_backup_content.py::test_a_reader_skips_an_old_manifest_whose_deletion_is_reported_as_412`.
