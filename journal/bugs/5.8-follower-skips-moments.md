# A follower said `partial` where its leader said `mismatch`

**Found by:** the independent test of the audit tools.

**How it showed:** Two coordinators replayed up to a checkpoint with cleared moments.

**Cause:** Moments were compared after the run, from the coordinator's own history, which a follower lacks.

**Fix:** The leader compares them before it publishes the save, and fails the run. Every coordinator gets that outcome.

**Test:** `test_a_follower_has_the_verdict_of_its_leader` in `tests/audit/test_replay_binding.py`; seen to fail without
the fix.
