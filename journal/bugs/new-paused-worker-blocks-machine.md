# A worker that was paused in a write blocked its machine

**Found by** the independent test of the cluster. With two machines, the job paused although three of four workers were healthy.

**Cause.** The paused worker held `history.lock`, and its sibling waited for it. The same held for every other lock of the data directory, so a paused
worker also blocked the switch to the next job. And after SIGTERM, `worker` waited 120 s for it before the handover.

**Options.** Taking the lock away would let the paused worker later replace a newer record. A timeout on the lock cannot tell a pause from a slow disk.
Killing every paused worker would end a debugger's session although nobody waits.

**Fix.** The parent, in `worker` and in `train`, kills a child that the kernel shows as stopped for a failure timeout, if a lock of it has a waiter in `/proc/locks`,
a switch is requested, or it has been sent SIGTERM. A crash in a write was already safe. A worker that is frozen through a cgroup of its own is not detected.

**Tests.** `tests/cluster/test_local_disk_faults.py::test_a_machine_continues_beside_a_worker_that_is_paused_in_a_write`, and `tests/cluster/test_paused_workers.py`.
