# A row with only an identifier was dropped

**Found by.** The independent test of the input files.

**Symptom.** `L5,,,` with `--ignore loan_id` was no record in CSV, so `--exclude-rows` excluded other loans than in Parquet.

**Cause.** With a label, only the columns that were read decided whether a row is blank.

**Fix.** In reader version 4 all columns decide. Version 3 keeps its numbering.

**Test.** `test_row_with_only_an_ignored_cell_keeps_its_index` in `tests/data/test_csv_damage.py`.

**Cost.** A block with a blank row and ignored columns is parsed twice.
