# An unreadable event log prevented every bundle

**Found by** the independent test of disk faults.

**How it showed.** With EIO for `events.jsonl`, `coordinator --output` exited with 5 in each repetition, and `export` blamed its output.

**Cause.** The export did not handle the error, and the coordinator read the whole log before its first append.

**Fix.** After two failed reads, the coordinator renames the file to `events.jsonl.unreadable`, and evaluates its results again. `export` of a directory leaves the log out with a warning, and `status` says in `validation_error` why it has no best step.

**Tests.** `test_a_coordinator_replaces_its_unreadable_event_log`, `test_an_unreadable_event_log_prevents_no_export`.
