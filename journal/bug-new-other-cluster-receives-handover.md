# Machines that had moved to another cluster received the only copies of a handover

**Found by** the independent test of the fixes to handovers. The first cluster's next leader recomputed from step 0.

**Cause.** A machine sent its [start notice](bug-new-restarted-peers-look-like-shutdown.md) to its former peers, whatever `--coordinator` it had now.

**Fix.** `peers.json` has the coordinator URLs under which it was written. If a worker has none of them, its start notice says so, and its next leader's list replaces the old one whole.
Such a notice adds no peer, and a known peer that sends it receives copies only if fewer than two others stay.
Comparing URLs between machines was rejected, because each may spell them differently.

**What failed.** Sending no notice at all: the machine still answered at its old address, and a cluster whose coordinator had moved was not found.

**Test.** `tests/cluster/test_start_notices.py`.
