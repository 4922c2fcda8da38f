# A refused edit claimed an empty backup path

**Found by.** The independent test of a run's lifecycle.

**Symptom.** After a start with a changed seed was refused, the path refused the real job.

**Cause.** The check at the start wrote `backup.json`, which bound the path.

**Fix.** A directory with only that file counts as empty. Skipping the write would have lost the test of write access, and left such paths of earlier
releases blocked.

**Test.** `test_a_refused_edit_does_not_claim_the_backup` in `tests/cluster/coordinator/test_backup_content.py`.

**Cost.** Of two jobs that start on one empty path, the later one to back up gets `backup_error` instead of a refusal.
