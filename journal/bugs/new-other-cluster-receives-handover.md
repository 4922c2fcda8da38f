# Machines that had moved to another cluster received the only copies of a handover

**Found by** the independent test of the fixes to handovers. The first cluster's next leader recomputed from step 0.

**Cause.** A machine sent its [start notice](new-restarted-peers-look-like-shutdown.md) to its former peers, whatever `--coordinator` it had now.

**Fix.** `peers.json` has the coordinator URLs under which it was written. If a worker has none of them, its start notice says so, and its next leader's list replaces the old one whole.
Such a notice adds no peer, and a known peer that sends it receives copies only if fewer than two others stay.
Comparing URLs between machines was rejected, because each may spell them differently.

**What failed.** Sending no notice at all: the machine still answered at its old address, and a cluster whose coordinator had moved was not found.

**Test.** `tests/cluster/test_start_notices.py`.

**The mark lapsed if the leaver restarted,** or was down at the notice, because only the leaver's memory had it. The machine that moves now stores its former peers in `peers.json`, and names them in each listing,
until a leader lists them again. Their start notices do not add them to its new list either. The test is `test_move_of_a_peer_outlives_a_restart_of_the_leaver`.
