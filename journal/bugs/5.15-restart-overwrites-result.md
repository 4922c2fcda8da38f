# A restart replaced a signed `complete`

**Found by:** the independent test of the audit tools.

**How it showed:** The coordinator of a finished replay started again, and got SIGTERM before any worker came.

**Cause:** Every command wrote its own result.

**Fix:** A stored result stays if the new one reaches less far, or is the same but unsigned. The command still exits
with its own verdict, and does not sign what it found in a file.

**Test:** `test_a_restart_keeps_a_result_that_proves_more` in `tests/audit/test_replay_binding.py`; seen to fail without
the fix.
