# A nearly full disk made the switch crash in a loop

**Found by** the independent test of the operator's tools.

**How it showed.** With one free block or inode, `switch.json` was written, and then `mkdir` failed at every restart.

**Cause.** Only the request handled a full disk, and the decision to keep the previous run ignored inodes.

**Fix.** The switch itself also deletes exported runs and tries again, and the decision counts inodes. The run to which the machine switches back is no longer among those deleted.

**Test.** The last two tests of `tests/cluster/test_switch_deletions.py`, which failed without the fix.
