# An excluded `1 500` missed `1,500` after a decimal-comma file

**Found by.** A lead of the independent test of the last data fixes, then reproduced.

**Symptom.** Next week's file, in which no number shows a decimal mark, has the key as `1,500`. Its record was included; commit e7e2432 excluded it.

**Cause.** The stored decimal comma of other columns made the cell the key `1.5`, and only that was folded.

**Fix.** If no input has shown the mark of such keys, the cell is folded as it is written. `cell_readings` records that for later weeks, and also that such a cell was selected as a variant:
the seeded histories showed that it returned in a later file with decimal commas.

**Rejected.** Always folding the written cell, as e7e2432 did, lets an excluded `1500` select the number 1.5 in a file that shows its decimal commas.

**Test.** `test_inherited_decimal_comma_does_not_hide_a_grouped_key` in `tests/data/test_exclusion_histories.py`.

**Cost.** In such a file a `1,500` that means 1.5 is excluded with `1500`, with a warning.
