# Sorted months like `2021.10` were read as numbers

**Found by** the independent test of input files of commit 20c8de82. January and October had one level, with exit code 0. Shuffled rows were refused.

**Cause.** The kind of the first rows was checked only for parse errors and leading zeros.

**Fix.** `list_doubtful_names` counts the distinct values of a column whose first values all look like months or packed dates, of one in which a currency appears later, and, with a `--date-format` of only digits, of each with under 512 distinct first values. Counting every numeric column was rejected, since that shuffles each distinct float.

**Test.** `test_sorted_months_are_no_numbers` and `test_placeholders_before_packed_dates_are_refused_in_any_order` in `tests/ingest/test_whole_input_decisions.py`.

**Cost.** Reader version 6, and a further pass over those columns.
