# After a refused edit, the next job made all workers exit 2

**Found by** the independent test of the commit protocol.

**How it showed.** A run that had stopped at `--until-step` no longer counted as ended.

**Cause.** The end mark lapsed with any later promise.

**Fix.** It lapses when a later leader stores a record, or when the machine trains again.

**Test.** `test_refused_edit_leaves_a_stopped_run_ended` fails on e7e2432, and passes now. The script `commit/refused_edit_blocks_next_job` exits 0.

**Changed test.** `test_end_mark_lapses_when_a_later_leader_resumes_the_run` asserted the lapse after a promise. It now asserts both halves of the new rule.
