# `ColumnFilter(values="1007")` excluded 0, 1 and 7

**Found by.** The independent test of the job lifecycle.

**Symptom.** Key 1007 stayed.

**Cause.** A string is a sequence of strings.

**Fix.** It is refused, as in the other list options, and so is a value that is no string.

**Test.** `test_column_filter_refuses_a_single_string_and_other_types` in `tests/data/test_exact_exclusions.py`.

**Cost.** None.
