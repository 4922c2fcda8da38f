# A finished job was trained again beside its bundle

**Found by** the independent test of unattended jobs: the command was repeated on empty disks after the backup was moved away.

**Cause.** The term that completes a backup knew nothing of the bundle.

**Fix.** The bundle is the origin of that term, under its own `run_id`. Empty machines load its checkpoints, and write the backup. Exit code 5 was rejected, since no repetition would ever succeed.

**Test.** `test_empty_machines_complete_the_backup_of_a_finished_job_from_its_bundle`.

**Cost.** The workers must be able to read `--output`.
