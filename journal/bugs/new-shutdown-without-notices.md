# A shutdown exits with 5 on a machine that lacks its peers' notices

**Open.** The machine waits 25 s and exits with 5 instead of 0. No data is lost.

**Found by** the independent tests of the handover, in two forms, both with real processes and no running coordinator:

- A machine gets SIGTERM while it starts, together with all others. With three machines, and the signal 0.6 s after the start, the exit codes were 0, 0 and 5.
- Three of five machines restart, for a term shorter than 12T or 30 s, and are then shut down. The absent hosts may be on or off. The last release exits with 0 here.

**Cause.** Leave notices are kept in memory. A machine that was not yet listening, or has restarted since, cannot tell a peer that has left from one that has crashed or has a new address.

**What failed.** Counting a refusing peer that the last leader never saw as shut down [released disks without a handover](new-crashed-peers-not-awaited.md).
Storing the notices was not tried. It would cover only the second form, and a stored notice is wrong once its sender starts while this machine is down.

**Expected failures.** `tests/cluster/test_handover_copies.py::test_shutdown_succeeds_if_the_peers_exited_before_this_machine_listened` and
`tests/cluster/test_shutdown_detection.py::test_peers_that_the_last_leader_never_saw_do_not_prevent_a_shutdown`.

**One case is fixed.** A machine that gets SIGTERM during its start first asks its peers for copies, and it discarded their answer that they were leaving. It now keeps that:
`test_shutdown_succeeds_if_the_peers_were_leaving_at_the_first_attempt`.

**The rest cannot be told apart.** Let X and Y leave with notice, and then A. In one history X and Y stay off. In the other they start at new addresses while A is down, hear a leader, and so end their
start notices; in the second form they are also paused during the short term. A then starts, and has the same files, the same list from any leader, and refused connections at both old addresses.
Exit code 0 is right in the first history, and releases a disk without copies beside two running machines in the second. Stored notices are equal in both too.

**Later.** [No shutdown is inferred any more](../machine-lifecycle.md).
