# An unedited copy of a source file made `rebuild` fail

**Found by** the independent test of the audit fixes. It was a regression of finding sources under any name.

**Symptom.** The excluded records were deleted from `a.csv` and `b.csv`. With an old `a.csv.bak` beside them, `rebuild` exited with code 4.

**Cause.** A file with the recorded hash always took precedence. So the only pairing mixed a file that had its excluded records with one that did not.

**Fix.** If a pairing with an edited or absent file fails, `rebuild` also tries the edited files of the recorded names in place of the identical copies.

**Test.** `test_an_unedited_copy_does_not_hide_the_edited_file` in tests/audit/test_rebuild.py.

**Cost.** At most one more pairing for each that fails.
