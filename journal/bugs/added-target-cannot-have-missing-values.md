# A warm start could not add a target that needs a missing value

**Found by** the independent test of tables and targets.

**How it showed.** `prepare --preprocessing` added hazards to a model of one label, and open loans had the outcome `current`. The guide's `--missing-value outcome=current` was refused with
`was prepared with ValueRules(...)`. Without it, `current` is a competing event. A label with -1 for unknown could not be added at all.

**Cause.** All value rules had to equal the stored ones, because they decide how features are encoded. Those of a target's column do not.

**Fix.** Missing values that name a column of the target matrix are left out of the comparison, and added to the stored rules. `--percent` applies to all columns, so it still needs a cold start.

**Test.** `test_a_later_dataset_may_declare_missing_values_of_its_targets`, which failed without the fix.
