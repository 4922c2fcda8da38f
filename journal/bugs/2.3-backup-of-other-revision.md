# A backup of another revision was reported as this job's

**Found by.** The independent test of the operator's tools.

**Symptom.** The unedited job, given the backup path of its edited run, reported `backup_step` and wrote nothing. A restore gave the other model.

**Cause.** Any revision in the backup's list was accepted, and a backup that was ahead of the run counted as the run's.

**Fix.** Each attempt requires that the published job can continue the backup's job. The leader always stores its own step, and reports only that.
`train` refuses the path at its start. A `coordinator` may have an outdated job file, so it starts and reports `backup_error`.

**Test.** `test_a_backup_of_a_later_revision_is_not_reported_as_this_jobs` in `tests/cluster/coordinator/test_backup_content.py`.

**Cost.** A run that is behind its backup now uploads its steps.
