# An excluded 0 also took the new code `N`

**Found by** the independent test of input. A column of integer codes gained `N`. A new `--exclude-value channel=0` excluded 400 records instead of 200, without a warning.

**Cause.** Among integers, padding distinguishes no keys, so each variant counted as the key itself. Flags like `N` are variants too.

**Fix.** A variant of only letters follows the rule of text columns: it stays if the excluded spelling occurs beside it, and is printed either way. Reader 5 repeats its results.

The independent test of this fix found that it kept the `Y` of a flag that one file had as `0` and `1`, and another as `N` and `Y`. So in a column of only flags, the letter is still excluded, and now printed.

**Test.** `test_letter_code_is_no_spelling_of_an_integer_beside_it` and the test after it in `tests/ingest/keys/test_equal_selection.py`.

**Cost.** None.
