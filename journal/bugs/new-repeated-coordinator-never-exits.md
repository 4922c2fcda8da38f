# A repeated coordinator waited for workers that had exited

**Found by** the second independent test of the operator's tools, in two ways: a finished job without `--output` stayed `paused`, and with `--store` an incomplete backup never gave exit code 5.

**Cause.** Only a replay took its end from its own files. The wait for a worker began again with each term, which a shared store ends after 3T.

**Fix.** With `--exit-when-done` and no worker for 2T, a directory that has published this job's end or overflow reports it. The wait for a worker pauses between terms.

The first version also did so with `--backup` or `--validate`. A third test showed that it then took a manifest for a complete backup, and the results of other rows for its own. Both are now [checked by content](repeated-command-waits-for-outputs.md).

**Tests.** `tests/cluster/coordinator/test_finished_training.py`, `test_repeated_command_exits_after_the_machines_of_its_finished_job`, `test_repeated_command_on_a_shared_store_reports_an_incomplete_backup`.

**Cost.** Workers that return later than 2T after such a repetition get no end.
