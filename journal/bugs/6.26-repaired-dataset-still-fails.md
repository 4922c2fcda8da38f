# A repaired dataset still failed the job

**Found by** the independent test of the connectors.

**How it showed.** After `prepare` had rewritten `records.bin`, running workers reported the old damage.

**Cause.** They kept the descriptor of the replaced file.

**Fix.** Each generation opens the dataset again if the file's inode or time has changed.

**Test.** `test_running_workers_read_a_repaired_dataset` fails on e7e2432, and passes now. The script `connectors/repaired_dataset_still_fails` exits 0.
