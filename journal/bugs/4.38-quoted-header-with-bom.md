# A repeated quoted header after a byte order mark was refused

**Found by.** The independent test of the input files.

**Symptom.** Two concatenated exports failed at the second header.

**Cause.** After the mark, the quotes of the first name are part of the cell.

**Fix.** Reader version 4 also compares the first cell with the quoted name.

**Test.** `test_repeated_quoted_header_may_have_a_byte_order_mark` in `tests/data/test_csv_damage.py`.

**Cost.** None.
