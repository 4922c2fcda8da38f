# An excluded row's invalid cell was refused, depending on the order of two ranges

**Found by.** The independent test of input files.

**Symptom.** One order of the options worked; the other and `--preprocessing` did not.

**Cause.** Each range parsed the rows that the earlier ones had left.

**Fix.** All exclusions first select among the cells that they can read. Then each is checked on the rows that no other selects.

**Test.** `test_invalid_cell_of_an_excluded_row_is_accepted_in_any_order` in `tests/data/test_exact_exclusions.py`.

**Cost.** A range parses its column twice.
