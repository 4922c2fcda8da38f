# An earlier replay counted for another bundle

**Found by:** the independent test of the audit tools.

**How it showed:** One pool replayed two bundles of one ledger, and the second took over the result of the first.

**Cause:** The replay id had only the chain hash and the first step.

**Fix:** The id and the directory's marker have the bundle hash. A directory of an earlier release keeps its id, so that
it resumes.

**Test:** `test_an_earlier_replay_does_not_count_for_another_bundle` in `tests/audit/test_replay_binding.py`; seen to
fail without the fix.

**Cost:** A replay cannot be resumed with a signed copy of its bundle.
