# A crash while the dataset was unmounted failed the job

**Found by** the independent test of the operator's tools. The coordinator exited with 2, after which systemd does not restart it.

**Cause.** Each generation looks for a repaired dataset. An absent file looked like a changed one, and two survivors then reported `ENOENT` as bad data.

**Fix.** A worker keeps the dataset that it has open while the file is absent. One that must open it applies the [rule of a parallel replay](12.6-replay-dataset-unmounted.md): a path below an empty directory is an outage, so its machine is only quarantined.

**Test.** `tests/cluster/worker/test_dataset_outage.py`.

**Cost.** If no machine has the mount, the job pauses with that reason, instead of failing.
