# An overflow was stored without recomputing the steps before it

**Found by** the independent test of the step. It took a `--recompute-fraction` below 1 that includes the overflowing step.

**Cause.** Only that step was tested.

**Fix.** Below 1, an overflow counts only in a step that the leader has asked to recompute, which it does from the saved step on.

**Test.** tests/cli/test_overflow_confirmation.py counts the checks in the traces.

**Cost.** Such a job repeats its unsaved steps once before it fails.
