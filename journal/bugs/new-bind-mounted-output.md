# `predict` could not write to a bind-mounted file

**Found by** a reproduction of a lead of the independent tests.

**How it showed.** After scoring, it exited with 2: "Device or resource busy".

**Cause.** An output is replaced by a rename, which a mount point refuses.

**Fix.** On that error the complete output is copied into the file, also for `report` and the float export. Its first 4,096 bytes are written last, after an fsync, so an interrupted copy has no header. The state of a run is never written that way.

**Test.** `tests/cli/test_mounted_output.py`, which injects the error. The fix was not run on a real mount.

**Cost.** A crash during the copy loses the file's earlier content. The directory must still be writable.
