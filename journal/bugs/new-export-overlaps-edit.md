# An export that overlapped an edit marked the edited run as exported

**Found by** reading the code, and reproduced with real processes by delaying the export's report until a new coordinator had stored an added exclusion.
The machines would later have deleted a run whose exclusion no bundle had.

**Cause.** The report named only the run and its steps, which an edit of a stopped job does not change.

**Fix.** It also names the bundle's job hash and lineage hash, and the leader ignores it unless both are current.

**Test.** `tests/cli/test_run_switching.py::test_export_that_overlaps_an_edit_does_not_mark_the_run`.

**Cost.** The `export` of an earlier release does not mark a run, so the machines keep it.
