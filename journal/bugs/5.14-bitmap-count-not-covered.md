# A bitmap's count and bounds were not checked

**Found by:** the independent test of the audit tools.

**How it showed:** The report showed 3 excluded records instead of 1,050,000.

**Cause:** The chain covers only the bitmap's hash.

**Fix:** `verify` counts the bits, and requires the bounds that every release wrote: the whole dataset.

**Test:** `test_the_count_and_bounds_of_a_bitmap_are_checked` in `tests/audit/test_untrusted_files.py`; seen to fail
without the fix.
