# An excluded date ignored `--date-format` in a categorical column

**Found by.** The independent test of the fixes to exclusions and input.

**Symptom.** `--exclude-value k=2020-04-01` did not select the category `202004` with the pattern `%Y%m`.

**Cause.** Among categories, only cells that resembled a built-in spelling were parsed.

**Fix.** Cells that have one of the column's patterns are parsed too.

**Test.** `test_date_format_applies_among_categories` in `tests/data/test_exclusion_notation.py`.

**Cost.** None.
