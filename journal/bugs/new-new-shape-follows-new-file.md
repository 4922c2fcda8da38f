# Other rows decided a category like `1.234` (partly open)

**Found by.** The review of the fixes to categories, and the review of changed tests.

**Symptom.** After training on `2` and `2000`, the category `2.000` was 2000 beside a row with `21,5`, and silently 2 without that row.

**Cause.** `notation.json` has a mark only for the shapes that training saw. Without a fraction in the new file, a category assumed the mark of the training files' numbers, or a point.

**Fix.** Scoring and `prepare --preprocessing` accept an assumed mark unless the other mark gives another known category; then they refuse the cell, unless its own column shows the assumed mark.
So a key of the vocabulary has one score in every batch that is accepted. A file that shows its mark is never refused.

**What failed.** The first fix checked only files whose separator is no comma, and only if training had shown no mark. It also [refused known fractions](new-float-category-refused.md).

**What stays, and why.** An unknown key whose other reading is known: 2000, written as `2.000`, if the model knows only 2. Beside `21,5` it is unknown, which is right. Alone it scores as 2.
That one-row file has the same bytes as an export of the known key 2 with three decimals, and the two need different answers.

| Rejected | Why |
|---|---|
| Always the mark of training | It misreads every export with the other mark |
| Always the reading that is a known category | An unknown 2000 scores as 2 even in a file that shows decimal commas |
| Refuse the row that is alone | It refuses every export of fractional categories that has no other fraction |
| Refuse the file that shows the other mark | It removes the right answer, and keeps the wrong one |

**Test.** `test_known_category_scores_alike_in_every_batch_or_is_refused` in `tests/data/test_undecided_categories.py`. The test after it is expected to fail.

**Cost.** A file without fractions needs `--decimal-mark` if it has a new key like `1,000` and 1 is known. Such a column is encoded twice more (not timed).
