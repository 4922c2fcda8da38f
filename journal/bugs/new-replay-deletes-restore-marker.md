# A replay deleted the training's restore marker

**Found by** the second independent test of the core, by reading.

**Cause.** Both used one directory of markers beside `--store sqlite://FILE`, and each deleted the other's. The training then took its store for restored, and waited for all voters.

**Fix.** A replay keeps its markers in a subdirectory.

**Test.** `test_replay_on_the_same_store_keeps_the_marker_of_the_training`.
