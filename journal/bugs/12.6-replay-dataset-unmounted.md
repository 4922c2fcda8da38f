# A parallel replay exited with 2 while its dataset was unmounted

**Found by** the independent test of the audit tools. Each interval opens the dataset again.

**Cause.** ENOENT counted as bad data.

**Fix.** An absent or empty dataset directory is an outage if this machine has computed a step of the replay. That alone still failed the script once, on a machine that had not yet computed one. So the coordinator's path below an empty directory, which is what an unmounted file system leaves, is an outage too.

**Test.** `test_a_machine_waits_for_the_mount_of_its_dataset` in tests/replay/test_replay_endings.py.

**Cost.** A machine whose mount never returns waits, with its reason in the status, instead of exiting.
