# Backups stalled after their holders timed out

**Found by.** The independent fault test.

**Symptom.** After a pause of 10 s, `backup_step` stood still for 113 s.

**Cause.** A connection that the leader closed itself was not reported to the upload, which waited for its shard timeouts.

**Fix.** The driver reports it. The script now measures 3 s.

**Test.** `test_an_upload_ends_when_its_holders_time_out` in `tests/cluster/coordinator/test_last_backup.py`.

**Cost.** None.
