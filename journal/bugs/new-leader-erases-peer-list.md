# A short term's list of peers made a later leave look like a shutdown

**Found by** the independent test of the fixes to handovers. A coordinator ran briefly while three of five machines were paused. The other two later left with exit code 0, without copies on those three.

**Cause.** A new leader lists only the machines that have connected to it, and that list replaced the previous one.

**Fix.** A machine keeps the peers that a short list omits, unless they gave notice, until that leader has served it for 12T or 30 s.

**What failed.** Retired machines stayed too, and the independent test of this fix got exit code 5 for a shutdown. They no longer count: `test_retired_peers_do_not_prevent_a_shutdown`.
So did machines that had been down for the whole term. Counting them as shut down [lost data](new-crashed-peers-not-awaited.md), and was undone.

**Cost.** After so short a term, two absent former peers [give a shutdown exit code 5](new-shutdown-without-notices.md).

**Test.** `tests/cluster/test_shutdown_detection.py::test_list_of_a_short_term_erases_no_running_peer`.
