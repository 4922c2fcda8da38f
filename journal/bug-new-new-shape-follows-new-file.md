# Other rows decide a category like `1.234` (open)

**Found by.** The review of the fixes to categories.

**Symptom.** After training on `1234`, the category `1.234` is that key beside a number like `21,5`, and unknown beside `21.5`.

**Cause.** `notation.json` has a mark only for the shapes that training saw, so the new file decides the others.

**Not fixed.** Not attempted. A fixed mark misreads the files with the other one, and a refusal would stop the scoring of new codes like `1.234`.

**Test.** `test_category_of_a_new_shape_does_not_depend_on_other_rows` in `tests/data/test_known_data_issues.py` is expected to fail.
