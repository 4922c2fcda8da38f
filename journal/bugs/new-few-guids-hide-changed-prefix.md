# A few GUIDs turned off the check for a changed prefix

**Found by** the independent test of input in the round after commit 20c8de82, before the change that caused it was released. With 5% GUIDs, `LN-` became `MG-` with exit code 0, and three erased loans returned.

**Cause.** The exemption for sequential codes applied to the main frame, also if the codes had another.

**Fix.** Codes count only if most of them must lie in the main frame. Those of other frames do not make a column one of many branches either.

**Test.** `test_few_guids_do_not_hide_a_changed_prefix` in `tests/ingest/keys/test_carried_counts.py`.

**Cost.** None.
