# Segments kept text guards

**Found by.** The independent test of the weekly workflow.

**Symptom.** `007` and `="007"` were two segments.

**Cause.** Segments shared the copied columns of `predict --key`, which must keep their guards.

**Fix.** Only `predict` asks to keep them.

**Test.** `test_segments_have_no_text_guards` in `tests/audit/test_scored_keys.py`.

**Cost.** None.
