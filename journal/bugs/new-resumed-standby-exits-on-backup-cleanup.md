# A standby with `BACKUP --resume` exits with 2 when the leader deletes an old manifest

**Found by** the independent test of [the fix for the check at the start](new-standby-exits-on-backup-cleanup.md), with SeaweedFS.

**Cause.** `BackupStore.read_history` lists again after a deletion, but `read_file` lets the 412 for a deleted object through. By reading, `status` and `export` of a live backup can fail likewise.

**Fix.** After a 412, the client asks whether the object exists, and reports a deleted one as missing, as S3 does. `read_file` reads a replaced one again, such as the event log.

**Rejected.** Returning no bytes for every 412: a replaced event log or marker would read as missing.

**Tests.** `test_a_reader_skips_an_old_manifest_whose_deletion_is_reported_as_412`, and with SeaweedFS `test_a_backup_reader_tolerates_a_deletion_and_a_replacement_after_its_listing`.
