# A category like `1,6` depended on other rows

**Found by.** The independent test of the fixes to exclusions and input.

**Symptom.** A model was trained on a semicolon file with whole numbers and the category `1,6`. That row got another score once another row of the new
file had the age `31,5`, and its exclusion did not carry over.

**Cause.** Training knew no decimal mark and kept the text. The later file showed one, which made the key `1.6`.

**Fix.** `notation.json` has `text_marks` for each text column in which training kept such a key, and later files read that column alike. Converting
every `1,6` was rejected: `1,10` and `1,1` may be lists of codes.

**Test.** `test_category_keeps_its_key_if_another_row_has_a_decimal_comma` in `tests/data/test_exclusion_notation.py`.

**Cost.** The text columns of such a file are parsed one by one (not timed).
