# A lost archive was neither restored nor recomputed

**Found by.** Known from the journal and the documents, and confirmed by an independent test.

**Symptom.** All chunk files of an archive were deleted. `export` left it out and exited with 0, also just after a backup was resumed.

**Cause.** Repair knew only disks and the origin, recovery only the saved step, and `export` treated archives as optional.

**Fix.** Repair copies the archive from the backup, and `export` waits for that. Without a copy, the job recomputes it once it has stopped or
finished, before it counts as done. It does not do so earlier, since an interval can be a sixteenth of the job, and data that can be recomputed must
not hold training up. So `export` also recomputes a lost archive itself, which covers live runs, directories and backups, and compares it with the
recorded manifest hash. If the dataset is gone, it keeps the valid bundle and exits with 5: a refusal would withhold the model.

**Test.** `test_a_lost_archive_is_reported_and_recomputed` in `tests/audit/test_export.py`, which replaces a test that expected the omission;
`test_lost_archives_are_restored_or_recomputed_before_the_job_is_done` in `tests/simulation/test_external_checkpoints.py`.

**Cost.** `stop`, the end of a job and `export` take one interval's training longer for each archive without any copy.
