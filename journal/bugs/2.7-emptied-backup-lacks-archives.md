# An emptied backup never regained its archives

**Found by.** The independent test of a run's lifecycle.

**Symptom.** After the directory was replaced by an empty one, `backup_step` grew, but the archives were gone.

**Cause.** The leader remembered the uploaded archives in a set.

**Fix.** Each attempt lists every archive's files, and trusts a passed check only while their versions stay. An idle run repeats that every interval.

**Test.** `test_an_emptied_backup_regains_its_archives` in `tests/cluster/coordinator/test_backup_content.py`.

**Cost.** About three requests for each archive and backup.
