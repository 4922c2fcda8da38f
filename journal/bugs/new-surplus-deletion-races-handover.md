# A surplus deletion could remove the copies that a handover had confirmed

**Found by** a reading of `control/copies/`, and shown with the real sender, receiver and deletion in one process.

**How it showed.** Four machines have a chunk of an archive. Two are told to delete it, because the other two keep it. Before they do, those two leave, and are released because the first two confirm their copies.
The deleting machines can still read the chunk from the leaving ones, so they delete it. No remaining disk has it.

**Cause.** The leader starts no deletion while a machine leaves, but a request that is under way goes on. Each side checked that the other had a copy, and neither that it would keep it.

**Fix.** Under an exclusive lock on the chunk file, the deleting worker asks each machine that it relies on whether it is leaving. A receiver waits for those locks before it confirms.
So either the deletion sees the leave, or the confirmation sees the deletion, and the chunk is sent. Cancelling the request through the leader would not cover a handover without one,
and a new lock file could not be created on a full disk.

**Tests.** Two in `tests/cluster/test_surplus_deletion.py`, one for each order, failed before.
