# No step of the audit tied `schema.json` to the source files

**Found by** the independent test of the operator's tools. A bundle that said month-first for a day-first file passed, and scored 0.13 instead of 0.76.

**Cause.** `rebuild` compared only the dataset hash, which omits the sidecars.

**Fix.** It compares the decoded schema and distributions. For files with their hashes a difference is exit code 4. Files that were saved again may have another notation, so they get a warning.

**Test.** `test_a_sidecar_of_other_files_is_a_mismatch` in tests/audit/test_unrecorded_input.py.

**Cost.** None.
