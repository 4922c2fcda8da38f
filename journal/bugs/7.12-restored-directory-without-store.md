# A restored directory without its store counted as current

**Found by** the independent review of the shared causes: the step moved from 224 to 23 if the store of the copy was missing, damaged, or failed one read. The independent test of disk faults showed that one EIO discarded an intact store.

**Cause.** The marker is named only in the store, and no marker meant "not restored". SQLite reports EIO as corruption.

**Fix.** The mirror is no proof, and neither is a record whose store names none of the markers beside it. `--store sqlite://FILE` has markers too. A store is set aside only if three further checks find it corrupt.

**Test.** `test_mirror_is_no_proof_without_the_store`, `test_store_that_has_a_record_and_no_marker_counts_as_old`, `test_restored_shared_sqlite_store_counts_as_old`, `test_one_failed_read_does_not_discard_the_sqlite_store`.

**Cost.** None measured. The first version distrusted every store without a marker, which the independent test of the upgrade showed to block one with a voter down.
