# Two stray quotes joined rows

**Found by.** The independent test of the input files.

**Symptom.** 400 of 1,000 records remained.

**Cause.** The check needed every joined line to be a record, and one column to be numeric in all of them. One `NA` or repeated header defeated it.

**Fix.** Reader version 4 also refuses a quoted value whose separators stand where those of records do, whatever the cells are. Separators that are
all followed by a space are punctuation. The first attempt refused valid two-column files in the comparison with the standard parser. So a value of
only two lines needs three columns, and no escaped quote.

**Test.** `test_stray_quotes_are_refused_whatever_lies_between` in `tests/data/test_csv_damage.py`.

**Cost.** A cell that really holds CSV lines of the table's own width is refused. It has the same bytes.
