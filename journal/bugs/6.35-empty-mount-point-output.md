# An empty mount point as `--output` failed after all the work

**Found by:** the independent test of the connectors.

**How it showed:** The final rename failed.

**Cause:** Outputs were staged beside their directory.

**Fix:** For a mount point, or a parent that is not writable, they are staged inside. The files then move up, the
manifest or `SHA256SUMS` last. A mount point is told by its mount id, since a bind mount has the device of its parent.

**Test:** `test_an_empty_mount_point_takes_an_output` in `tests/audit/test_output_locations.py`; seen to fail without
the fix.

**Cost:** There, an interruption can leave files that no reader accepts.
