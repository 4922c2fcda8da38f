# A month-first format was ignored for cells with a time

**Found by.** The independent test of large and unusual inputs.

**Symptom.** With `%m.%d.%Y`, `03.01.2020 09:30` was 3 January.

**Cause.** A cell that did not match the format fell back to the built-in day-first spelling. `%Y-%d-%m` had the same fault.

**Fix.** In reader version 4 the formats give the order of such cells. If they disagree, the cell is refused.

**Test.** `test_date_format_gives_the_order_of_cells_with_a_time` in `tests/data/test_column_readings.py`.

**Cost.** None.
