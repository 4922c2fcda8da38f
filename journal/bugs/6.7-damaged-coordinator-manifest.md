# A damaged manifest in the coordinator's directory lost the archive

**Found by.** The independent test of the commit protocol.

**How it showed.** After one flipped bit and a restart, `export` lacked the archive, and a handover did not copy it.

**Cause.** The leader took its own copy of the history as complete. A listing also cached the empty result for the missing manifest.

**Fix.** Whenever the leader lacks a manifest that a connected machine reports, it reads it from there, and the next record takes it to every
disk. It also hashes one manifest in its memory per tick.

**Test.** `test_manifest_that_the_coordinator_lacks_comes_from_a_machine` and `test_wrong_manifest_in_memory_is_reloaded`.
