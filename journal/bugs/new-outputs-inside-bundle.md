# Outputs inside a bundle invalidated it

**Found by:** the independent test of the operator's tools, and that of the clients.

**How it showed:** `prepare`, `rebuild`, `--run-dir` and `--backup` wrote there; so did `init` and `credentials`.

**Cause:** Only some outputs had the check.

**Fix:** All of those, and `--data-dir`, call `check_outside_bundles`. A backup in an object store is exempt, because a
job must start while its store is down.

**Test:** `test_no_command_writes_into_a_bundle` in `tests/audit/test_output_locations.py`; seen to fail without the
fix.
