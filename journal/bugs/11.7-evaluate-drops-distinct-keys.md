# `evaluate` excluded other rows than `prepare`

**Found by** the independent test of exclusions and models of commit 20c8de82. With `branch=7` it kept 1,000 rows, and `prepare` 1,500.

**Cause.** It used the first guess of the key plan, without the evidence of a scan.

**Fix.** `build_row_filter` scans the compared columns until `resolve_key_plan` confirms the plan, and calls `account_exclusions`. So it also has the notation, the warnings and the refusals of `prepare`, such as that of rounded keys.

**Test.** `test_all_routes_select_the_same_records` in `tests/ingest/keys/test_equal_selection.py`, and `test_evaluate_takes_the_options_of_prepare` in `tests/ingest/test_whole_input_decisions.py`.

**Cost.** With an exclusion by value or range, `evaluate` reads the input once more, or twice if a variant stays.
