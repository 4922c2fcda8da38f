# An exclusion of every date of a column excluded nothing

**Found by.** The independent test of the fixes to exclusions and input.

**Symptom.** `--exclude-value k=2020Q2` on a sparse column with only such dates excluded 0 of 60 records.

**Cause.** The kinds were inferred again from the included rows. The column then had no value and no kind, so the period was read as a text.

**Fix.** For the exclusions, a column without included values keeps the kind that it had before they applied. The manifest still depends on included
rows only.

**Test.** `test_exclusion_may_select_every_date_of_its_column` in `tests/data/test_exclusion_notation.py`.

**Cost.** None.
