# A full disk blocked the retry of `credentials`

**Found by** an independent test, as a lead. The retry refused to overwrite a partial file.

**Cause.** Nothing removed the files of the failed attempt.

**Fix.** It removes those that it has created.

**Test.** `tests/cluster/test_local_disk_faults.py::test_credentials_can_be_created_after_a_full_disk`, which failed without the fix.
