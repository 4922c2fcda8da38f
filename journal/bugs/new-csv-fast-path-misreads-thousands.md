# The CSV fast path read `12.500` as a fraction beside decimal commas

**Found by.** The independent test of the clients and connectors.

**Symptom.** After the first 32 KB, amounts were 1,000 times too small if those rows had a missing `-999.9` or an excluded `12.5`.

**Cause.** Such a cell chose the fast path, which relied on the text path to refuse it.

**Fix.** In reader version 4, a column takes that path only if its file's notation has a decimal point.

**Test.** `test_unread_cell_with_a_decimal_point_makes_no_later_cell_a_fraction` in `tests/data/test_csv_fields.py`.

**Cost.** The first block of such a file is parsed once more.
