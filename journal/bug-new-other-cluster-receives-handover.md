# Machines that had moved to another cluster received the only copies of a handover

**Found by** the independent test of the fixes to handovers. The first cluster's next leader recomputed from step 0.

**Cause.** A machine sent its [start notice](bug-new-restarted-peers-look-like-shutdown.md) to its former peers, whatever `--coordinator` it had now.

**Fix.** `peers.json` has the coordinator URLs under which it was written. If a worker has none of them, it sends no start notice, and its next leader's list replaces the old one whole.
Comparing URLs between machines was rejected, because each may spell them differently.

**Test.** `tests/cluster/test_start_notices.py`.
