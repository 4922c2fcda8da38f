# `CAD-12300..` excluded its complement

**Found by** the independent test of exclusions and models of commit 20c8de82. The first 2,301 loans were dropped, and 99 of the 100 excluded ones trained.

**Cause.** The column counted as numbers, and `CAD-12300` as -12300.

**Fix.** See [key-kinds](../key-kinds.md). A carried range of reader 4 or 5 on such keys is refused until it is restated, because its meaning is lost.

**Test.** `test_all_routes_select_the_same_records` and `test_inverted_range_of_reader_5_must_be_restated` in `tests/ingest/keys/test_equal_selection.py`.

**Cost.** Reader version 6. A job on a dataset of reader 5 must keep its hash, so it still reads amounts, with a warning.
