# Forged fields of the lineage and the package passed the audit

**Found by** `tests/audit/test_forged_lineage.py`, which alters, removes and adds each field, signs the bundle, and runs `verify` and `rebuild`. It reads the fields that may pass from the manual. The last two rows were leads from reading the code.

| Forgery | Result before | Cause |
|---|---|---|
| Other `training_files` in `package.json` | A warning, which also turned a false `schema.json` into a warning | We believed that a run keeps its first package but takes a later lineage. It keeps both, also in commit 20c8de82, unless every copy of the lineage is lost |
| A date order or a feature removed from `schema.json` | A warning | Only the keys of both schemas were compared |
| Another `format_version` among the options | Passed | It was replaced by the manifest's |
| A used partition value that changes, but keeps its level | Passed | The cells of a file with its hash were not compared |
| A table's data file with another size | Exit code 2 | The table's reader refused it before any comparison |

**Fix.** Each is exit code 4. The report also shows a snapshot's unread files. The fields that remain claims are in [the manual](../../docs/reference/rebuild.md#what-is-not-proved).
The cell hashes of a file with its hash are still not required to match: the text of a cell can depend on the installed PyArrow, and the file's hash proves more.

**Test.** That file, and the last two tests of test_unrecorded_input.py.

**Cost.** A bundle whose run lost every copy of its lineage, and went on with a dataset from other files, now fails `rebuild`. Its dataset is still written.
