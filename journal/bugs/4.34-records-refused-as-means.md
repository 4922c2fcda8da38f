# Records were refused as means

**Found by.** The independent test of the input files.

**Symptom.** Nearly every file with two YYYYMM columns or a 16-digit key was refused.

**Cause.** A match counted as rare by the size of the value, although such columns have few possible values. Equal columns counted twice.

**Fix.** The spread of the column decides, and equal values count once. Without a known caption, a mean counts only in a row with empty cells and
several matches, at the end or after a summary. Of 127 random tables in files of 30 rows, one was then still refused: its second record was nearly
equal to the first. A subtotal of one row must now be exact.

**Test.** `test_record_with_the_mean_of_a_column_is_no_summary` in `tests/data/test_csv_damage.py`.

**Cost.** A lone mean under an unknown caption is a record.
