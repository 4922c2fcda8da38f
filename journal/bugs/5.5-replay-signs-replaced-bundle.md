# A replay signed for a bundle that had replaced its own

**Found by:** the independent test of the audit tools.

**How it showed:** The directory was swapped during the replay, and the signed `complete` named the new bundle.

**Cause:** The bundle was opened again at the end, and several times at the start.

**Fix:** It is opened once. `RunSettings.replayed_bundle` carries its hash and checkpoints to the planner, the leader
and the result.

**Test:** `test_the_result_names_the_bundle_that_was_verified` in `tests/audit/test_replay_binding.py`; seen to fail
without the fix.
