# The unchanged `--date-format` with `%X` was refused after the upgrade

**Found by** the independent test of input files of commit 20c8de82. `prepare --preprocessing` exited with 2.

**Cause.** The given pattern was expanded, and the stored one was not.

**Fix.** Both are expanded for the comparison. Each option is compared by itself, and the error names it.

**Test.** `test_date_format_of_reader_4_may_be_repeated` in `tests/ingest/test_whole_input_decisions.py`.

**Cost.** None.
