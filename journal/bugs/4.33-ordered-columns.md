# Ordered columns became categories

**Found by.** The independent test of large and unusual inputs.

**Symptom.** `-00123`, `"12"` after a space, `2024-01-02Z`, `1-Dec`, and `true` beside `1` gave categories without a message.

**Cause.** The inference did not know these spellings.

**Fix.** Reader version 4 reads them as numbers and dates, and refuses `1-Dec` as it did `10-Dec`. Codes with leading zeros beside a plain `-1` stay
categories, now with the usual warning.

**Test.** `test_padded_or_quoted_numbers_keep_their_order` and the three tests after it, such as `test_day_with_a_zone_is_that_day` in
`tests/data/test_column_readings.py`.

**Cost.** None.
