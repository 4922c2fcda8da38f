# A valid two-line address was refused

**Found by.** The independent test of the fixes to input files.

**Symptom.** In a table of three columns, the quoted cell `12 Main St,Apt 4`, line end, `Austin,TX` was refused as a stray quote.

**Cause.** The fix for two stray quotes looks only at the separators, and this cell has those of two records.

**Fix.** Two lines are one cell if, as records, they would have words in every column where the row has a number. Missing values, also declared ones,
booleans and single letters are no such words.

**Test.** `test_two_line_address_with_the_separators_of_two_records_is_one_cell` and `test_stray_quotes_in_adjacent_rows_are_refused` in `tests/data/test_csv_damage.py`.

**Cost.** Stray quotes in two adjacent rows join them if every number of one faces an undeclared word in the other. An address whose own number faces one of the row is still refused.
