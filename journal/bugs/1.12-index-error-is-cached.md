# A failed read of an index was cached

**Found by** the independent test of scale. One EIO hid a chunk file until the worker restarted.

**Cause.** The error became an empty index, which was cached.

**Fix.** The error is raised past the cache, and an index that seemed damaged is read again.

**Test.** `tests/checkpoint/test_checkpoint_store.py::test_copies_are_unlisted_only_while_their_reads_fail`. The script passes.
