# One damaged manifest blocked the export of a `train` directory

**Found by** the independent test of the operator's tools.

**How it showed.** `export` exited with 1 or 5, although both machines had the manifest.

**Cause.** The reader took all manifests from the directory whose ledger it read.

**Fix.** It takes each missing one from any directory of the run.

**Test.** `test_export_takes_damaged_manifests_from_the_machines`, which failed without the fix.
