# A backslash before a closing quote moved text between cells

**Found by.** The independent test of the input files.

**Symptom.** `"Pipes 12\"","Austin, TX"` gave the city `TX"`.

**Cause.** The two quotes are one escaped quote, so the next field's opening quote closed the value, and the field count stayed right.

**Fix.** Reader version 4 refuses a closing quote that has a separator before it and text after it. That also covers an unclosed quote without any
backslash.

**Test.** `test_quote_that_moves_text_between_cells_is_refused` in `tests/data/test_csv_damage.py`.

**Cost.** Each block that Arrow parses is scanned once more.
