# After `rebuild`, `--lift-exclusion` lifted another key

**Found by** the check of the open leads.

**Symptom.** Only the key column showed decimal commas. `--lift-exclusion k=3.000` lifted 3000 from the original dataset, and 3 from the rebuilt one.

**Cause.** The decimal mark of `exclusion_readings` came from the filters, and a rebuild has none.

**Fix.** It copies the bundle's `exclusion_readings`.

**Test.** `test_a_lift_selects_the_same_key_in_a_rebuilt_dataset` in tests/audit/test_rebuilt_exclusions.py.

**Cost.** None.
