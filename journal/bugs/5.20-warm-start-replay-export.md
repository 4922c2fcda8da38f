# The export of a warm start's replay lacked step 0

**Found by:** the independent test of the audit tools.

**How it showed:** It verified, but could not be replayed. A replay with `--from-step` had the same fault.

**Cause:** No interval ends at step 0, and `verify` did not require it.

**Fix:** A replay keeps step 0, and `verify` requires it.

**Test:** `test_the_export_of_a_warm_start_replay_replays`, `test_a_warm_start_without_step_0_does_not_verify` in
`tests/audit/test_replay_binding.py`; seen to fail without the fix.

**Cost:** One more checkpoint in the directory. Such a bundle of an earlier release no longer verifies.
