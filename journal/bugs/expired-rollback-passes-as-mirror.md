# An Iceberg rollback passed as a lagging mirror after an expiry

**Found by** the independent test of the table readers. In a directory with both formats, `prepare` read the stale Delta log, with the rolled-back rows and exit code 0.

**Cause.** The comparison allowed a mirror to lag back to the previous entry of `snapshot-log`. An expiry deletes entries, so the rollback looked like a mirror's first snapshot. A deletion followed by an empty append had the same effect.

**Fix.** `_date_last_change` allows a lag only for a new snapshot: back to its parent's entry, or, if it appends files and the parent has expired, to the metadata file before it. The first fix allowed such an append any lag, and the next independent test emptied a table and added its first files again. A snapshot that became current after its creation is a rollback.

**Test.** `test_expiry_of_snapshots_hides_no_removal_of_the_last_load`, whose six cases failed before.

**Cost.** A lagging mirror is refused, until its next change, if its last snapshot was staged before it became current, or deletes rows and its parent has expired.
