# Lifting `00001007` blocked a later erasure of 1007

**Found by** the independent test of exclusions and models of commit 20c8de82. The later exclusion matched no record.

**Cause.** The lift ignored the column's type, stored a distinct variant, and made the column text.

**Fix.** Among integers, a lift removes every value with that number. That alone would let an erased `7` return if `007` is another borrower. So the scan reports the lifted cells, and if the input has both spellings, `007` is a distinct variant as before.

**Test.** `test_padded_lift_lifts_the_integer` and `test_padded_lift_beside_its_integer_keeps_the_exclusion` in `tests/ingest/keys/test_equal_selection.py`.

**Cost.** A second scan if both spellings occur.
