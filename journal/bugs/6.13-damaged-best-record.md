# A damaged best.json blocked other checkpoints

**Found by** the independent test of faulty hardware.

**How it showed.** `export --step 20` and every later validation failed.

**Cause.** Every selection of a step read the record, and a decoding error was fatal.

**Fix.** A damaged record counts as none, except for `--step best`. No candidate is deleted until a validation has replaced it.

**Test.** `test_damaged_best_record_blocks_only_the_best_step_until_the_next_validation` fails on e7e2432, and passes now. The script `hardware/damaged_best_record_blocks_commands` exits 0.
