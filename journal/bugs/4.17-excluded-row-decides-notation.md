# An excluded row decided the notation of the others

**Found by.** The independent test of input files.

**Symptom.** One excluded date swapped day and month in all other rows.

**Cause.** The search for evidence read every row.

**Fix.** It skips excluded rows, in three stages (see [the design](../exact-exclusions.md)).

**Test.** `test_changing_an_excluded_row_changes_nothing` in `tests/data/test_exclusion_properties.py`.

**Cost.** With exclusions, each search rereads a file up to its first included evidence. A file whose only evidence is excluded needs an option.
