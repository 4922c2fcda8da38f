# Two spellings of one outcome became two competing events

**Found by** the independent test of tables and targets.

**How it showed.** With exit code 0 and no warning:

- One file had the event codes `01` and `03`, and another, saved by a tool that reads them as numbers, `1` and `3`. The dataset had four events, and each cumulative incidence was about half the true one.
- With `--missing-value outcome=current`, the cells `Current` were the event `current`, the name that `prepare` prints and that a user then passes. Open loans then compete instead of being censored,
  which lowers every incidence. The warning that no record is censored is absent if some cells have the other case. Likewise `none` beside `None`.

**Cause.** Events were compared without case, but their missing values with case, as those of a category are. Leading zeros were dropped only from `00`.

**Fix.** Events and missing values are folded alike: without case, and integers without leading zeros. A `--literal-value` stays an event. Refusing `03` beside `3`, as for labels, would
still have given CSV and Parquet of one table two hashes.

**Test.** `test_leading_zeros_and_case_do_not_add_an_event`, all of whose cases failed without the fix.
