# Each superseded best checkpoint left its record behind

**Found by** the independent test of the cluster fixes, with plain `train --validate`. `best/step-N/best.json` stayed for good, and a reader fell back to it once both current records were damaged.

**Cause.** A regression: since deletions [spare the user's files](new-switch-deletes-foreign-checkpoints.md), a step's deletion removes only chunks, manifests and markers.

**Fix.** `delete_candidates` first deletes the record in each other step's directory. No other user of `CheckpointStore` adds a file to a step.

**Test.** `test_a_superseded_best_checkpoint_is_deleted_with_its_record`.
