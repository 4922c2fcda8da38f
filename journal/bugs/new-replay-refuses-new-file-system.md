# `replay` refused an empty file system as its directory

**Found by** a reproduction of a lead of the independent tests.

**How it showed.** With `lost+found` it was "neither empty nor an earlier replay". `prepare`, `train`, `--backup`, `export`, `rebuild` and `credentials` accepted such a mount.

**Cause.** Only hidden names were ignored.

**Fix.** That name is ignored too.

**Test.** `test_replay_accepts_a_new_file_system`, which failed without the fix.
