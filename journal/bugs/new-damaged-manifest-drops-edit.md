# One damaged manifest removed an edit from the backup

**Found by** the independent test of the backup and audit fixes. With a bit flip in the only manifest of an edit, a resume trained without the exclusion.

**Cause.** A reader skips a damaged manifest, and the one before had the earlier revision.

**Fix.** The first manifest of an edit is written twice. Refusing every backup with a damaged newest manifest would have ended the documented fallback.

**Test.** `tests/cluster/coordinator/test_backup_revisions.py::test_one_damaged_manifest_drops_no_edit`, which failed without the fix.
