# Changed frames and checkpoints had the version numbers of 0.2.0

**Found by** the independent tests of upgrades and of the connectors. Workers of both versions were admitted together, and the job paused. A `prepare` that 0.2.0 had begun resumed into a zlib error.

**Cause.** The ring's frames and `ScanResult` had changed, but no version.

**Fix.** Release 0.3.0, protocol 7, and checkpoint layout 5. The fingerprint has `VERSION`, and not the installation's metadata, which an editable installation does not update.

**Test.** `test_another_release_has_another_fingerprint` in tests/ingest/test_fingerprint.py. The refusal of another version had its tests.

**Cost.** None.
