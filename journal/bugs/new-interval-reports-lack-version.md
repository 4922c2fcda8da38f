# Interval reports had no protocol version

**Found by:** a reading of the code.

**How it showed:** A report without a version got an interval.

**Cause:** Only a ring worker said its version.

**Fix:** The report has it, and another one is refused.

**Test:** `test_a_report_of_another_protocol_version_is_refused` in `tests/audit/test_replay_binding.py`; seen to fail
without the fix.
