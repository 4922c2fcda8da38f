# A failed archive upload was neither retried nor reported

**Found by.** The independent test of the operator's tools.

**Symptom.** A 5 s outage during the last backup left it without an archive and without `backup_error`.

**Cause.** The failure was only logged, for a next backup that never came.

**Fix.** A missing archive fails the attempt, so it sets `backup_error` and is retried. The step's manifest is still written first, so that a lost
archive does not prevent new steps from being stored.

**Test.** `test_a_failed_archive_is_reported_and_retried_after_the_end` in `tests/cluster/coordinator/test_backup_content.py`.

**Cost.** `backup_step` stands still while an archive has no copy anywhere.
