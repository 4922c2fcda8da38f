# An exclusion below the published step was accepted

**Found by.** The independent test of the commit protocol.

**Symptom.** After `retire`, while the published step was recomputed, an edit with an earlier `from_step` failed the run
permanently.

**Cause.** The edit was compared with `record.step`, the copy's step, instead of `head_step`.

**Fix.** It is compared with `head_step`.

**Test.** `test_edit_must_be_past_a_head_that_is_being_recomputed` in `tests/cluster/control/commit/test_revisions.py`.

**Cost.** None.
