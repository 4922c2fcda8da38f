# A denied deletion stopped the upload of archives

**Found by.** The independent test of the operator's tools.

**Symptom.** While DeleteObject was denied, `backup_step` grew, but no archive was uploaded.

**Cause.** The deletion of old steps came first, and its error ended the attempt.

**Fix.** It is logged as `backup_cleanup_failed`, and the backup goes on. New archives now precede the manifest. The mixed fault test had shown why:
an export that read the manifest first began to recompute them. That test also showed one lost request ending a whole attempt, since boto3 had used up
its retry quota in an outage, so each call is now repeated three times.

**Test.** `test_a_denied_deletion_holds_up_no_archive` in `tests/cluster/coordinator/test_backup_content.py`.

**Cost.** A manifest follows its step later, by the upload of the new archives.
