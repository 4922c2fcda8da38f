# An earlier release's excluded `03/04/2010` was read in a later file's order

**Found by.** The independent test of the fix for released dates.

**Symptom.** After a day-first file, a month-first export silently lost March 4 and kept April 3.

**Cause.** The text was read in the order of the current file.

**Fix.** The upgrade stores the released order with the exclusions, since `date_orders` follows later files. If the two orders differ, a day that only one excludes is refused.

**Test.** `test_released_date_is_not_read_in_a_later_order` in `tests/data/test_released_dates.py`.

**Cost.** One more digest.
