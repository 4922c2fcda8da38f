# The comparison of a Delta log with Iceberg metadata was wrong in both directions

**Found by** the independent test of the fixes for tables. After OPTIMIZE and a log clean-up of the stale Delta table, a migration went unnoticed (5,000 records for 5,900). A mirror that was written after the next Delta commit, or whose snapshots were expired later, was refused.

**Cause.** The first fix of 10.2 took an expired Delta log for proof that Delta is current, and compared only the version at the metadata's `last-updated-ms`.

**Fix.** It compares the versions that were current between Iceberg's last two snapshots, at most 16. All versions would accept an Iceberg deletion of Delta's last append. If those have expired, Delta must have been created after Iceberg's last change. A second version also accepted Iceberg metadata with only appends and no file below `data/`; the next independent test defeated that with `write.data.path`, `add_files` and snapshot expiry, so it is gone.

**Test.** The last three tests of `test_histories.py`.

**Cost.** An abandoned mirror that is older than Delta's log is refused until `metadata/` is deleted or `--snapshot` is passed. So is one without `delta-version` that lags by more than one of its own snapshots.
