# A run with a local dataset and an `s3://` warm start could not restart in an outage

**Found by** the check of the open leads.

**Symptom.** At step 100, with a store that answered 503, `train` exited with 1.

**Cause.** The resolved job was restored only for a remote dataset.

**Fix.** It is also restored for a remote warm start. Its name includes the hash of the local dataset, which may have been replaced.

**Test.** tests/audit/test_remote_warm_start.py.

**Cost.** One more request at a restart.
