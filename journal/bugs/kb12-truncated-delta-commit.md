# A Delta commit that ends at a line is read as complete (partly open)

**Found by** a check of how deltalake reads damaged commit files. Deleted rows return, or added ones are missing.

**Cause.** A commit has no length or checksum. `empty-delta-commit.md` has the first checks.

**Fix.** Three more: an operation's implied action (a schema change without `metaData`, a rewrite without `remove`); an overwrite without a predicate that leaves a file older than its `readVersion` in a partition that it writes; and a missing `commitInfo` after a commit that delta-rs ended with one. The independent test of these fixes cut about 1,000 commits of deltalake, and found two more that can be recognized and now are: a replacement of the table, and a `RESTORE` to a version or a time without its schema. `CREATE OR REPLACE TABLE AS SELECT` is not checked, since Spark also names an overwrite of some partitions so. A final line feed and unlisted data files are no evidence: editors add the one, and failed writers leave the other. **No fix exists** for a commit whose operation implies nothing more: without metrics or checksums, the first of two `remove` lines is byte for byte the valid commit that deletes one file.

**Test.** `test_truncated_metadata.py`; the open case is `test_truncated_commit_without_metrics_or_checksums_restores_no_row`.

**Cost.** None. The commits of Spark and of earlier delta-rs are written by the tests.
