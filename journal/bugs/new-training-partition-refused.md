# `predict` refused an excluded training partition alone

**Found by.** The independent test of the last data fixes.

**Symptom.** `servicer=Core` was wholly excluded by index or by another column. Scoring only that directory exited with 2 for unknown keys.

**Cause.** A bundle hides partition values, so the directory counted as a [renamed one](new-moved-source-skips-drift-refusal.md).

**Fix.** The lineage shows which files had no included record: their cell hashes list no column. Such a file gets only the warning. A renamed file with an included record is still refused.

**Test.** `test_partition_that_was_excluded_by_index_is_scored_alone`.

**Cost.** The files are hashed once more in that case. A bundle of an earlier release has no cell hashes, and needs `--allow-unknown`: its lineage has neither a file's partition value nor its row count, so it cannot tell an excluded file from a renamed one, [except at either end](KB50-labels-and-partitions-of-old-models.md).
