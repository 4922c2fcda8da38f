# A second, refused `train --validate` replaced the best checkpoint

**Found by** the independent test of the operator's tools.

**How it showed.** The command exited with 2 because the run directory was in use, but `--step best` went from step 103 to 3715.

**Cause.** The validator began after 1 s, while the command still waited for the directory's lock. The earlier fix only compared job hashes.

**Fix.** It evaluates nothing until the command's own cluster has reported a saved step. It also locks `best/`, because the last step
is validated after the run directory was released.

**Test.** `test_train_on_a_directory_in_use_does_not_validate`; seen to fail without the fix. The reproduction script passes.
