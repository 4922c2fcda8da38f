# A damaged backup failed a run with intact disks

**Found by.** The independent test of the operator's tools.

**Symptom.** With one altered byte in the backup, a restart on more machines exited with 2.

**Cause.** New machines preferred the origin to other machines' disks, and a damaged chunk there was an input error.

**Fix.** The origin supplies only chunks that no machine has, and its failure fails no job. If no step of the backup is intact, a run that has
published restarts from its stored settings.

**Test.** `test_a_resumed_run_restarts_without_its_backup` in `tests/cluster/test_resumed_runs.py`.

**Cost.** A restart hashes the backup's newest step.
