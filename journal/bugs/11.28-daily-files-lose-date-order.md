# Daily files were refused where one file was accepted

**Found by** the independent test of input files of commit 20c8de82. A column with only first days of months had no order in the files of days 1 to 12.

**Cause.** It took another column's order only from the same file.

**Fix.** If nothing else decides, the date columns of all files do, if they agree.

**Test.** `test_daily_files_take_the_order_of_another_column` in `tests/ingest/test_whole_input_decisions.py`.

**Cost.** Reader version 6.
