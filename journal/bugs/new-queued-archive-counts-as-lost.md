# An archive that waited for its copy from the backup counted as lost

**Found by** a reproduction of a lead of the independent tests.

**How it showed.** A backup with 185 archives of 16,000 chunks was resumed. After 100 s, while the machines still copied them, the leader began to recompute one after the other.

**Cause.** An external copy counted as lost after 16T without a chunk of that archive, although archives are copied in turn.

**Fix.** That time counts from the last chunk of any incomplete archive.

**Test.** `test_restore_timeout_counts_from_the_last_progress_of_any_archive`, which failed without the fix. A rerun of 9 minutes recomputed none.

**Cost.** An archive that is damaged in the backup is recomputed only after the others are copied.
