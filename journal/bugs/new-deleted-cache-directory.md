# A running machine never refilled a deleted `shards/` directory

**Found by.** The independent test of the clients.

**Symptom.** 45 s after the next generation the machine still had no shard, and its log was empty.

**Cause.** Only opening the cache created the directory. The first disk error silently ended the refill thread of each generation.

**Fix.** A download creates the directory, and the refill thread fetches the manifest and the index again. It logs a disk error once, and keeps trying.

**Test.** `test_deleted_directory_is_refilled` and `test_refill_continues_after_a_disk_error` in `tests/data/test_shard_caches.py`.

The independent test of the first version found that deleting only the lock files ended the refill. The metadata must now be absent too (`test_refill_continues_without_lock_files`).

**Cost.** A machine with a full disk repeats a few downloads at each poll, whose interval grows to 10 s.
