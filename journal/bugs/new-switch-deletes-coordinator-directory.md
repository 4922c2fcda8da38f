# A switch deleted a coordinator's directory in `runs/`

**Found by** the independent test of the operator's tools.

**How it showed.** With `--run-dir DATA/runs/week-1`, that directory and the bundle in it were deleted, as was every hidden directory there.

**Cause.** Every entry of `runs/` counted as an inactive run.

**Fix.** Only names of the form that a switch or a handover creates do.

**Test.** `test_switch_keeps_other_directories_in_runs` fails on e7e2432, and passes now. The script `switch_deletes_coordinator_directory` exits 0.
