# A quoted line of `--exclude-file` excluded nothing

**Found by** a new test that saves the inputs again as spreadsheets do.

**How it showed.** With lines like `"L1"`, `prepare` only warned, and the records were trained on.

**Cause.** Each line was taken as it was written.

**Fix.** A line that is one quoted CSV cell has that cell's value.

**Test.** `test_byte_order_marks_line_ends_quotes_and_semicolons_change_no_hash`, which failed without the fix.

**Cost.** A value that itself starts and ends with a quote must be written as a CSV cell.
