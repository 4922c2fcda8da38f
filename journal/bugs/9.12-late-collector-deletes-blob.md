# A deposed leader's delayed deletion removed a blob of the last backup

**Found by** a review of the blob store, and shown by the independent test of disk faults.

**How it showed.** A paused leader's unlink took 60 s. Its successor needed that blob again, found it, and exited with 0. The backup then had `backup_error` for good.

**Cause.** A blob has one name, and a request that is under way cannot be taken back. Locks, tombstones and a second look at the manifests all precede that request, and an object store has no rename.

**Fix.** A writer that needs a blob which the newest manifest does not need also stores it in a directory with the writer's random id. No earlier leader can have requested the deletion of that name. Readers use it if the blob is absent. Never deleting blobs would also have been right, but keeps every old list of erased keys.

**Test.** `test_a_late_deletion_of_blobs_that_are_needed_again_leaves_the_backup_complete`.

**Cost.** The blobs that an edit adds are stored once more.
