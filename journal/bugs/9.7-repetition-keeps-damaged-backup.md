# A repeated command accepted a damaged backup

**Found by** the independent test of unattended jobs.

**How it showed.** The last step's ledger was lost, or a shard had a flipped bit. The repeated command exited with 0 and released the workers, while readers got step 0.

**Cause.** Three places decided whether a backup is complete. The repetition's looked only at names and sizes.

**Fix.** One function, `find_backup_problem`, checks the step, the ledger, the archives, the blobs and the results by content. It ends each backup, and decides for a `stop` without machines and for a repetition. The last backup is compared again after the export.
The bundle likewise has one check, `find_bundle_problem`. Before `Done`, the leader compares the versions of the bundle's files with those that it verified, and verifies again if one differs. Reading all of it twice would have doubled each export.

The independent test of this fix found that it first demanded the run's archives in the backup's newest step, which may be another run's. Any step from the run's own on now suffices (`test_a_run_with_other_archives_is_backed_up_behind_a_later_step`).

**Tests.** `test_a_backup_with_a_flipped_bit_is_not_complete`, `test_a_bundle_that_is_damaged_before_the_last_backup_releases_no_worker`, and `test_interrupted_ending.py`, which damages and drops each file.

**Cost.** A repetition reads the backup's last step and all its archives.
