# A range missed its ends in a categorical column of amounts

**Found by.** The independent test of the fixes to exclusions and input.

**Symptom.** `0.05..0.09` on the categories `5%` to `9%` excluded 120 of 150 records. `$1,005.00` gave a traceback.

**Cause.** Cells that tie with an end were compared by their keys, and among categories a key keeps its unit and grouping.

**Fix.** `parse_exact_numbers` reads such cells as `parse_numbers` does, whatever the column's kind.

**Test.** `test_range_includes_its_ends_among_categories` in `tests/data/test_exclusion_notation.py`.

**Cost.** None.
