# Other rows decided a category like `1.234`

**Found by.** The review of the fixes to categories.

**Symptom.** After training on `2` and `2000`, the category `2.000` of a semicolon file was 2000 beside a row with `21,5`, and silently 2 without that row.

**Cause.** `notation.json` has a mark only for the shapes that training saw. If no number showed a mark either, a category assumed a point, where a numeric cell is refused.

**Fix.** Scoring and `prepare --preprocessing` refuse such a cell if nothing decides its mark and its two readings have different embedding rows. A new code with two unknown readings is scored.

**What stays, and why.** A mark that the new file or the training files show still decides, as it does for numbers. The cell `2.000` is 2000 in an export with decimal commas,
and 2 in one with three decimals. Each must score like its clean table, and only their other cells tell them apart.

| Rejected | Why |
|---|---|
| Always the mark of training | It misreads every export with the other mark |
| Whichever reading is a known category | An unknown 2000 scores as 2, in a file that shows decimal commas |

**Test.** `tests/data/test_undecided_categories.py`. It replaces an expected failure that required one category for both exports.

**Cost.** Such a file needs `--decimal-mark`. Its column is encoded twice more (not timed).
