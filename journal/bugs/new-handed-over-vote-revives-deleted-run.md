# A handed-over vote made a deleted run displace a later run

**Found by** the independent test of the recent fixes. With an empty store, readers got step 198 after step 738, under another `run_id`.

**Cause.** Commit 5fcd0e9c took a run that a machine had deleted, and had again, for a continued one. But a leaving machine also sends its copy of the history with its vote.
That reopened [the displacement by an outdated copy](new-stale-copy-displaces-later-run.md).

**Fix.** The machine reports whether its copy was continued: it has a mark file, which only a leader's request creates, or its record has a later step or a new public `run_id`.
Reaching the deleted step proves nothing, because a complete copy is handed over too. Nor does the epoch, because a leader without a store counts on from that of the outdated copy.

**Test.** `test_received_copy_of_a_deleted_run_yields_unless_it_was_continued` fails without the fix. The reproduction script passes.

**Cost.** `StoredRun` has the field `is_deleted_copy`.
