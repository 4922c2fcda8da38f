# A warm start took the exclusion of `a0Gv7qa` for that of `a0Gv7qA`

**Found by** the independent test of exclusions and models of commit 20c8de82. `init` and `train` accepted the dataset, and the erased record trained.

**Cause.** `find_dropped_column` compared only folded forms. It did so for lifted values too.

**Fix.** It needs the same value. Another value with that form suffices only among integers, or if the dataset has no distinct key in the column. Distinct keys are stored as digests without their forms, so the check cannot ask whether one of them is a variant of the missing value.

**Test.** `test_all_routes_select_the_same_records` and `test_warm_start_does_not_take_the_lift_of_another_key` in `tests/ingest/keys/test_equal_selection.py`.

**Cost.** A dataset with distinct keys that respells a value must use `--lift-exclusion`.
