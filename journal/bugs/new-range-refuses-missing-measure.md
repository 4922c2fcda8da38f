# A range on an ignored column refused its missing values

**Found by.** The review of the fixes to exclusions.

**Symptom.** `--missing-value 999 --exclude-range dpd=90..` exited with 2. Commit e7e2432 kept the missing rows, which is right.

**Cause.** A regression: every column that is no feature counted as a possible key.

**Fix.** Only a `--key` column is refused. Elsewhere the records stay, with a warning.

**Test.** `test_range_keeps_the_missing_values_of_a_column_that_is_no_key`.

**Cost.** An identifier 999 in a column without `--key` escapes a range again, with that warning; nothing tells it from a missing measure. That is open: `test_range_selects_an_undeclared_key_that_is_a_missing_value` is expected to fail.

**Why no fix is possible.** The ignored column `997, 998, 999, 1000` with `--missing-value 999` and the range `998..1000` may hold loan numbers, so that the third record must go, or days past due, so that it must stay.
File and options are equal. Selecting the record and refusing the range were each tried and undone.
