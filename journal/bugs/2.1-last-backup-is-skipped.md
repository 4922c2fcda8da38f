# SIGTERM skipped the last backup, and a failed one exited with 0

**Found by.** Known from the journal and the documents, and confirmed by an independent test.

**Symptom.** `train --backup` exited with 0 at saved step 434 and backup step 0.

**Cause.** SIGTERM waited only for the save. The last backup had one attempt, whose result changed no exit code.

**Fix.** The leader waits for the last backup after SIGTERM too, and retries it for six failure timeouts. If it still fails, `train`, `coordinator`
and `stop` exit with 5. Code 1 would make systemd restart the coordinator, which resumes a stopped job. Workers that receive SIGTERM in a shutdown are
released only after that backup, because they upload it. If they receive it before the coordinator, training pauses after their save, so that no later
step is published.

**Test.** The two `sigterm` tests and `test_a_failed_last_backup_has_an_exit_code_and_a_rerun_completes_it` in `tests/cluster/coordinator/test_last_backup.py`.

**Cost.** SIGTERM to a leader, and so a planned failover, takes one upload longer, and about 30 s longer during an outage of the store.
