# Ordinary API arguments raised built-in errors

**Found by** the independent test of the clients and connectors.

**How it showed.** `positive_labels=[1]`, a NumPy `earliest_year` and `by=frame.columns[2:4]` raised AttributeError, TypeError and ValueError. An iterator as `allow_unknown` allowed nothing.

**Cause.** Only iterables in the options of `prepare` were converted, and no item's type was checked.

**Fix.** One function converts arrays, iterators and NumPy scalars, also for `RunOptions`, `by` and `allow_unknown`. A number that stands for a cell becomes its text, and other items raise InputError.

**Test.** `tests/audit/test_api_argument_types.py`; seen to fail without the fix.
