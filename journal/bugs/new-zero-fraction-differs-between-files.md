# `2,0` was two categories in one dataset

**Found by.** The independent test of the fix to keys.

**Symptom.** If no number showed a decimal mark, `2,0` was the category `2` in a semicolon file and `2,0` in a comma-separated file of the same input. No mark was stored for later files.

**Cause.** Each file's own separator decided.

**Fix.** If any file whose separator is no comma has such a cell, the column reads it as `2` in all files.

**What stays, and why.** Without such a file, `2,0` stays text. A quoted `"2,0"` beside `2` is either that number or a list of two codes, and the bytes are equal. Merging them would lose a category that earlier releases kept.

**Test.** `test_zero_fraction_has_one_key_in_files_with_different_separators`.

**Cost.** In that case the first block of each CSV file is read once more, and so is the column of each file with another separator (not timed).
