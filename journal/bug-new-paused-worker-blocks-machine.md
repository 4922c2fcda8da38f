# A worker that is paused in a write blocks its machine (open)

**Found by** the independent test of the cluster. With two machines, the job paused although three of four workers were healthy.

**Cause.** The paused worker holds `history.lock`, and its sibling waits for it.

**Not fixed.** Taking the lock away would let the paused worker later replace a newer record. The supervisor would have to kill the holder, and tell it from one on a slow disk. No fix was tried.

**Test.** `tests/cluster/test_local_disk_faults.py::test_a_machine_continues_beside_a_worker_that_is_paused_in_a_write`, expected to fail.
