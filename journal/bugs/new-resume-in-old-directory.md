# A resume in an outdated run directory lost archives

**Found by.** The independent test of the operator's tools.

**Symptom.** `train BACKUP` of step 70, in a directory at step 10, never got the archives between.

**Cause.** Only a new run took the origin's archives.

**Fix.** Every save adds them (2.12-resume-publishes-old-step.md).

**Test.** `test_an_outdated_run_directory_gets_the_archives_of_its_backup` in `tests/cluster/coordinator/test_backups.py`.

**Cost.** None.
