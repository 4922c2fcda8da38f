# A switch moved and later deleted the user's files in `checkpoints/`

**Found by** the independent test of the operator's tools.

**How it showed.** `checkpoints/champion/model.pt` in `--data-dir` was gone when week 3 started.

**Cause.** A switch renamed the whole directory, and an exported run was deleted as a tree.

**Fix.** If `checkpoints/` has other entries, only the step directories move. A deletion removes only those, the history and the known marker files, so files that an earlier release has moved to `runs/` stay too.

**Test.** `test_files_of_the_user_stay_at_their_paths`, which failed without the fix. The marker of `test_switch_that_crashes_at_any_point_loses_no_run` is now in a step directory.

**The same mistake one level down,** from a lead of that test: `checkpoints/step-000000001/model.pt` was deleted with its step or its run, and `history/model.pt` by the next publication.
Each deletion now removes only the names that the product writes, and the directory only if it is then empty. Such files move to `runs/` with their directory, and stay there.
The tests are `test_files_of_the_user_outlive_the_run_whose_directory_has_them` and `test_publications_and_restarts_delete_no_file_of_the_user`.
