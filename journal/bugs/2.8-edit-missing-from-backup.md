# An edit at the resumed step was missing from the backup

**Found by.** The independent test of the commit protocol.

**Symptom.** A run that was edited, resumed and edited again at one step left a backup without the second exclusion.

**Cause.** Manifests of one step were ordered by the run's count of revisions, which starts at 1 again after a resume.

**Fix.** Manifests are compared by content, and a new one takes the next number of its step. A deposed leader cannot outrank it: the numbers are
listed before the writer checks that its job can continue the backup's.

**Test.** `test_an_edit_at_the_resumed_step_reaches_the_backup` in `tests/cluster/coordinator/test_backup_content.py`.

**Cost.** None.
