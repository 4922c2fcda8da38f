# A replay trusted a warm start's first ledger entry

**Found by:** the independent test of the operator's tools.

**How it showed:** With a data cursor of 1000 at step 0, the same job gave other weights, and `complete`.

**Cause:** A run from a checkpoint takes its entry as given, and no replay ends at step 0.

**Fix:** `verify` derives the whole entry of step 0 from its weights.

**Test:** `test_the_entry_of_step_0_follows_from_its_weights` in `tests/audit/test_replay_binding.py`; seen to fail
without the fix.

**Script:** Its set-up now fails, because `train` refuses the forged bundle with exit code 4. The test has the same trigger.
