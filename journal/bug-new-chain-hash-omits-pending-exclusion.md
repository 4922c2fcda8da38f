# The chain hash does not cover exclusions after the last step

**Found by:** the independent test of the operator's tools.

**How it showed:** A bundle of step 10 lost an exclusion from step 15, and passed `--expect CHAIN_HASH`.

**Cause:** An exclusion enters the chain at its own step, because a published hash must not change when one is added.

**Fix:** None is possible in the check: the job without that exclusion has the same ledger up to step 10, so the altered
bundle is also an honest one. The script therefore still exits with 1. `verify`, the report and the manual no longer
claim to cover such exclusions. The bundle hash does.

**Test:** `test_verify_says_that_the_chain_omits_later_exclusions` in `tests/audit/test_altered_fields.py`; seen to fail
without the fix.
