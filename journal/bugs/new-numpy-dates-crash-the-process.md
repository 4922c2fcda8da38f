# A column of NumPy dates and NumPy numbers crashed the caller's process

**Found by** following a lead from the fix for [numbers among dates](new-numbers-among-dates-become-1970.md).

**Symptom.** A list, or a column, index or categories of Python objects, like `[numpy.datetime64(5, "s"), numpy.int64(7)]` ended `prepare` with a segmentation fault, even in an ignored column.

**Cause.** PyArrow crashes while it infers that column's type. In the other order of the two values, it raises an error.

**Fix.** The types of the cells are checked before the conversion. Such a column is now like any of mixed types: an error that names it if it is read, and otherwise nothing.

**Test.** `test_only_a_column_that_is_read_needs_one_type` and `test_numpy_number_among_numpy_dates_is_refused_in_an_index_and_in_categories` in `tests/data/test_data_frames.py` crashed before.

**Cost.** One pass over the cells of each column of Python objects: 0.09 s for a million cells.

**Still open.** The same mix inside list or dict cells still crashes; its test is an expected failure.
