# `500110-A..500129-A` was refused in `prepare`

**Found by** the independent test of exclusions and models of commit 20c8de82. It exited with 2, and a job took the same range.

**Cause.** The suffix counted as a unit, so the column counted as numbers.

**Fix.** A column that is no feature is text if most keys have one width and one suffix, or a suffix after a hyphen. `20k` and `36 months` still refuse a range of text.

**Test.** `test_all_routes_select_the_same_records` in `tests/ingest/keys/test_equal_selection.py`.

**Cost.** Reader version 6.
