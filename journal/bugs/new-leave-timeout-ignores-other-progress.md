# Only copied chunks restarted the timeout of a leave

**Found by** the review of the open bugs.

**How it showed.** A leaving machine exited with 6 after 25 s while it was still sending a long key list, or uploading its shards of the last backup. Its disk was kept, so nothing was lost.

**Cause.** The `Lifecycle` knew one kind of progress, a confirmed chunk.

**Fix.** Each part of a blob counts once for each receiver, so a part that is discarded and sent again cannot extend the leave indefinitely.
For the backup, counting uploaded shards would not do: the coordinator reads each checkpoint back between two uploads, and no worker sees that.
So the leader sends `AwaitBackup` every T until the last backup has ended or an attempt has failed. The attempt's own timeouts bound that wait.

**Tests.** `test_each_part_of_a_key_list_restarts_the_handover_timeout` was an expected failure. `test_leaving_machines_wait_for_a_last_backup_beyond_the_handover_timeout` blocks the upload for 28 s.
