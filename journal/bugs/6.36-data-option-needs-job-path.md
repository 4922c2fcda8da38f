# `--data MOVED` needed the original path too

**Found by** the independent test of a run's life cycle.

**How it showed.** `train` exited 2 after the dataset had moved.

**Cause.** The job was always resolved from `data.path`.

**Fix.** It is resolved from `--data` if `data.path` has no dataset. If both exist, they must still be equal.

**Test.** `test_moved_dataset_replaces_the_path_of_the_job_file` fails on e7e2432, and passes now. The script `lifecycle/data_option_needs_job_path` exits 0.
