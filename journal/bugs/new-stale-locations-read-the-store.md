# Cached pages were read from the store after a cold start

**Symptom.** In the full suite, on a loaded host, four machines read 75 KB more than the dataset from the store. No hash was affected.

**Cause.** A worker remembers for 5 s which shards no machine had, so that a lost machine's pages go straight to the store. At a cold start that list names shards that arrive a moment later,
and a step's few missing pages were cheap enough to be read from the store without asking any cache.

**Fix.** The shortcut applies only while so few shards are uncached that nobody downloads them at full speed. `tests/object_store/test_cold_caches.py` failed without that.
