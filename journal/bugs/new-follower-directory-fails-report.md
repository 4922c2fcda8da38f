# A follower's directory gave `report` exit code 4

**Found by:** a reading of the code, while fixing the verdict of followers.

**How it showed:** An honest replay "does not support its result".

**Cause:** A follower writes its leader's result, but has no ledger.

**Fix:** The error has exit code 2, and asks for the directory of the last leader.

**Test:** `test_the_directory_of_a_follower_is_not_called_a_mismatch` in `tests/audit/test_replay_binding.py`; seen to
fail without the fix.
