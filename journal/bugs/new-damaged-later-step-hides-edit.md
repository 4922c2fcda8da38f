# A damaged later step of a backup hid an edit

**Found by** the independent test of the operator's tools. A run resumed step 20 because step 60 was damaged, added an excluded value, and backed up step 40.
The next resume dropped that value, and the next dataset included its record.

**Cause.** The manifest of the highest step counted as the last one written. Readers took its revision. Writers compared a job only with it, so a job from before the edit was accepted too.

**Fix.** A reader goes through all skipped manifests, and takes a revision only if it keeps every exclusion. A writer also compares its job with the newest intact step.

**Tests.** `test_a_damaged_step_from_before_an_edit_drops_no_value` and `test_a_damaged_step_from_before_an_edit_admits_no_earlier_job`.
