# One excluded record excused every file from its hash

**Found by:** the independent test of the audit tools.

**How it showed:** `rebuild` succeeded without a message on a file whose identifiers and incomes were changed.

**Cause:** With any excluded record, any file could stand in for any source.

**Fix:** A file that had no excluded record must have its hash. For a dataset with excluded records, `prepare` also stores two
hashes of each source's included cells, one of the used columns and one of all others. `rebuild` refuses a substitute with other ones.

| Option | Result |
|---|---|
| Only name the substitute in `unmatched_sources` | The first fix. Changed identifiers and incomes still exited with 0. |
| Hash the included lines' bytes | Not built: any tool that deletes a row rewrites quotes and line ends. |
| Hash the cells' text | Not built: one blank row makes a data frame write `7.0` for `7`, and a spreadsheet rewrites dates. |
| Hash values at the precision that such tools keep | Chosen; docs/reference/data-formats.md has the rules. |

The unused columns have their own hash because `prepare` must accept them however malformed they are. It is null if they cannot be read.

**Test:** `test_a_file_without_excluded_records_must_have_its_hash`, and `tests/audit/test_erased_sources.py`; seen to fail without the
fix. The spreadsheet and the data frame there are imitations of their spellings.

**Limits:** An edit that looks like saving again passes, such as dropped leading zeros or seconds in an ignored column. It changes no
record. A bundle of a released commit has no cell hashes, so nothing can tell an edit from an erasure there; its warning says so.
That bundle has only the SHA-256 of the whole file, which needs the erased bytes, and the encoded records, which the edit keeps
(`test_lineage_without_cell_hashes_refuses_an_edit`, expected to fail). The rule for other than numeric and date features was later
[narrowed](new-rebuild-rejects-converted-cells.md).

**Cost:** With any excluded record, `prepare` reads the input once more, including the ignored columns. That pass has no checkpoints.
