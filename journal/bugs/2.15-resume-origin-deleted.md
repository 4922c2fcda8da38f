# The leader deleted the backup step that a follower relied on

**Found by.** The independent fault test.

**Symptom.** A restarted follower took over three backups later. When two holders paused, it loaded its deleted origin, and the job failed.

**Cause.** Each coordinator took the step that it read at its start as always available.

**Fix.** The origin is one source among others, and each leader lists the backup's present steps (1.14-backup-is-not-a-source.md). Keeping every
follower's origin would have needed a registry of followers. The path moved from the plan into each fetch.

**Test.** `test_a_deleted_origin_does_not_prevent_a_recomputation` in `tests/simulation/test_external_checkpoints.py`.

**Cost.** None.
