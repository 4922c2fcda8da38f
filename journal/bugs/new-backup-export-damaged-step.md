# `export BACKUP` did not skip an altered step

**Found by.** The independent test of the operator's tools.

**Symptom.** With one altered byte in the newest step, `export` failed, also for the intact step before.

**Cause.** Only a resume hashed the shards.

**Fix.** Every reader does (2.4-damaged-step-reported-complete.md).

**Test.** `test_the_status_of_a_backup_names_only_intact_steps` in `tests/cluster/coordinator/test_backup_content.py`.

**Cost.** Readers of a backup read its newest step once more.
