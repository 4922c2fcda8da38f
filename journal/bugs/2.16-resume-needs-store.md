# `--resume` could not restart during an outage

**Found by.** Known from the journal and the documents, and confirmed by an independent test.

**Symptom.** The restarted coordinator exited, although its run had long passed the backup.

**Cause.** The job came from the backup at every start.

**Fix.** The coordinator stores the resolved job, as for a dataset in an object store, and uses it if the backup is unreadable. It then never begins a
new run, and accepts none below the step that it last read: it exits with 1, and reads the backup at its next start.

**Test.** `test_a_resumed_run_restarts_without_its_backup` and `test_a_coordinator_without_its_backup_begins_no_new_run` in
`tests/cluster/test_resumed_runs.py`.

**Cost.** Such a start takes up to 5 s longer.
