# A finished run failed because `--data` had the next dataset

**Found by** the independent test of a run's life cycle.

**How it showed.** Its coordinator, restarted for an export, exited 2.

**Cause.** The generation that only verifies the last checkpoint opened the dataset.

**Fix.** A generation without a step opens none.

**Test.** `test_finished_run_needs_no_dataset_on_the_machines` fails on e7e2432, and passes now. The script `lifecycle/finished_run_reported_failed` exits 0.
