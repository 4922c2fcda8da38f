# A blob's part counted as stored after its fsync had failed

**Found by** the independent test of disk faults.

**How it showed.** A thin-provisioned pool was full for a while. After a power loss, neither voter had the list of excluded keys.

**Cause.** Linux marks the pages of a failed writeback as clean. The part was counted by the file's size, and hashed from the cache.

**Fix.** A failed write deletes the partial blob. The complete one is evicted from the cache before it is hashed, in case a writer died before that deletion.

**Test.** `test_part_whose_fsync_failed_is_not_counted` in `tests/storage/test_failed_blob_parts.py` failed before.

**Cost.** The blob is read once from the device, and sent again from its start after a failure.
