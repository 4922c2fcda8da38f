# Step 0 could name any parent

**Found by:** the independent test of the audit tools.

**How it showed:** `parent_weights_hash` was set to that of an approved bundle, and the report showed it.

**Cause:** Nothing relates that hash to step 0.

**Fix:** It may differ from step 0 only if keys changed, so `verify` refuses it with the parent's own dataset or without
categorical columns. With changed keys the bundle cannot prove its parent, because the erased rows are gone by design.
The report marks it as not checked.

**Test:** `test_another_parent_is_refused_or_shown_as_a_claim`, `test_each_altered_field_is_refused_or_shown_as_a_claim`
in `tests/audit/test_altered_fields.py`; seen to fail without the fix.
