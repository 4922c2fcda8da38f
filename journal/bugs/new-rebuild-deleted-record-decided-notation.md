# `rebuild` failed if only a deleted record showed the date order

**Found by:** a reading of the code, and shown by the independent test of the operator's tools.

**How it showed:** Exit code 4 for an honest erasure.

**Cause:** The notation was detected anew.

**Fix:** If erased files fail, `rebuild` reads them again with the bundle's notation. The dataset hash still decides.

**Test:** `test_the_date_order_outlasts_the_only_record_that_showed_it` in `tests/audit/test_rebuild.py`; seen to fail
without the fix.

**Script:** Its set-up now fails, because in reader version 4 an excluded record decides no date order, and `prepare`
refuses the file. The test has the same trigger with reader version 3.
