# A range and one excluded rounded cell ended the check of rounded keys

**Found by.** The independent test of the fixes for rounded keys. It was a regression of recording the rounded cells of every chunk.

**Symptom.** One excluded row had `1.23457E+11`, and its column had a range. Next week an excluded long key silently returned as a rounded text.

**Cause.** The range recorded that the column was accepted with rounded cells, which cancels the record of its long keys.

**Fix.** A range has shapes of its own. The others are recorded only for included rows, and for the cells that a value selects.

**Test.** `test_excluded_rounded_cell_beside_a_range_allows_no_rounded_keys` in `tests/data/test_respelled_inputs.py`.

The independent test of this fix found that a range's shape counted as a record of the column's keys, so an earlier release's long key escaped as a rounded text.
It no longer does (`test_range_does_not_end_the_rounding_check_of_a_released_key`).

**Cost.** None.
