# Two clones of one machine disconnected each other

**Found by.** The independent test of the cluster's life cycle.

**How it showed.** No step was saved, and the status gave no reason.

**Cause.** An equal name and disk id were taken for a reconnection, which replaces the old connection.

**Fix.** A worker also sends a hash of its kernel's boot id, its host and its directory's path. If that differs, it waits like any machine whose name is taken, and the status says so.

**Test.** `test_clone_of_a_machine_is_reported_and_disconnects_nobody`.

**Cost.** A machine that reboots within the heartbeat timeout waits for the rest of it.
