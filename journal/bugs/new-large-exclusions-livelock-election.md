# Hashing large exclusions outlasted the lease

**Found by** the independent test of the cluster fixes. With ten exclusions of 900,000 scattered records, no successor of a killed leader published.

**Cause.** Each term hashed all exclusions on the event loop, to compare them with the ledger.

**Fix.** The hashes of packed exclusions are cached by content, and those of the given job are computed before the first election. A mismatch is confirmed without the cache. It costs one such pass at each start.

**Test.** `tests/cluster/control/commit/test_revisions.py::test_a_term_hashes_no_packed_exclusion`, which failed without the fix.
