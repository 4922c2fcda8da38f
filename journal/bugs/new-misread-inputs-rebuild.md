# Which misread inputs `rebuild` can repeat

**Found by** the comparison of the manual's promises: the changelog listed inputs whose datasets "cannot be rebuilt". The point range was found by the
independent test of the operator's tools.

**Check.** `tests/compatibility/write_misread_inputs.py` has a small input for each kind that the changelog lists for commits 38c67b3 and e7e2432. Each commit's own code prepared,
trained and exported those that it accepts. The doubled rows of a directory marker needed a mock store, because SeaweedFS did not show them.

**Result.** All but one of the 108 bundles rebuilt. That includes Hive and DuckLake tables, uncommitted and temporary files, a failed job's output and the directory marker:
`rebuild` finds files by their hashes and applies none of those refusals. For them only the document was wrong.

**The exception.** Commit e7e2432 applied `--exclude-range region=AB..AB` as a range, but stored it as a value, which also selects `ab`. The new check
of the lineage called that bundle false. On a column with more recorded than stored ranges, and reader version 3 or lower, such a record is now a warning.
The same holds for every column of such a dataset that came from `rebuild`, whose lineage has no filters.

**What cannot be rebuilt.**

| Dataset | Why |
|---|---|
| Of commit 2dec89c | It has no lineage, so no bundle says which files and options made it. `prepare --format-version 1` repeats it, except for that commit's misread inputs. |
| Of a source that was replaced during `prepare` | Its records come from two versions of the file, at offsets that nothing recorded. |
| Of a download that was damaged in transit | The bytes that were read were never stored. |

**Test.** `tests/compatibility/test_misread_bundles.py`. The point range's bundle was seen to fail without the fix.
