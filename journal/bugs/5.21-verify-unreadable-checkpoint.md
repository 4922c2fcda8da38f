# An unreadable file was called altered

**Found by:** the independent test of the life cycle.

**How it showed:** A checkpoint of mode 000 gave "missing or altered".

**Cause:** The chunk reader turned every error into an absent chunk.

**Fix:** `BundleFiles` reports a failed read with its cause, and exit code 2.

**Test:** `test_a_denied_read_is_not_an_alteration` in `tests/audit/test_untrusted_files.py`; seen to fail without the
fix.
