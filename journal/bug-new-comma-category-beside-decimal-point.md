# A category with a decimal comma changes beside a decimal point

**Found by** the independent test of the last fixes.

**How it showed.** Week 1 had decimal commas, and excluded the category `1,4`. Week 2 had the same cell and an age of `31.5`, and excluded nothing. Commit e7e2432 carried that exclusion.

**Cause.** Since `2,0` is the key `2`, the key is stored as `1.4`. A later file's other columns decide how its cell is read.

**Not fixed.** A column that training read with a comma could keep converting such cells. The earlier fix stays, because it corrects labels.

**Test.** `test_excluded_comma_category_carries_over_to_a_file_with_decimal_points` is expected to fail.
