# A reloaded Iceberg table passed as a mirror with any lag

**Found by** the review of [the previous fix](expired-rollback-passes-as-mirror.md). In a directory with both formats, the Iceberg table was emptied and reloaded with the files of an earlier Delta version, and its snapshots were expired. `prepare` read the stale Delta log, with the deleted rows and exit code 0.

**Cause.** Three cases allowed any lag when the metadata did not show the previous change: a `metadata-log` without an earlier entry, no `snapshot-log`, and format 1, whose snapshots have no sequence number, so that an expired parent looks like none.

**Fix.** An unknown time allows no lag. Any lag is allowed only for the snapshot of a table's first metadata file.
The first fix trusted the sequence number 1, which the independent test of the fixes gave to a reload by upgrading the table from format 1.

**Test.** `test_mirror_has_no_lag_that_its_metadata_does_not_bound`, whose four cases failed before.

**Cost.** Such a mirror without `delta-version` is refused until its next snapshot if a Delta commit came between the version that it mirrors and its own commit; for its first snapshot, before its table's creation.
