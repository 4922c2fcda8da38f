# `predict` refuses an excluded training partition alone (open)

**Found by.** The independent test of the last data fixes.

**Symptom.** `servicer=Core` was wholly excluded by index or by another column. Scoring only that directory exits with 2 for unknown keys.

**Cause.** A bundle hides partition values, so the directory cannot be told from a renamed one.

**Not fixed.** Accepting every source file was tried, and scored renamed partitions with only a warning (bug-new-moved-source-skips-drift-refusal.md).

**Test.** `test_partition_that_was_excluded_by_index_is_scored_alone` is expected to fail.
