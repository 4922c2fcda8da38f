# Machines that restarted on other ports counted as shut down

**Found by** the independent test of the fixes to handovers and the next job.

**How it showed.** Between two jobs, two machines restarted, and two others then left with exit code 0 and without a copy.

**Cause.** Only a leader updated the addresses, and a refused connection counted as a machine that has shut down.

**Fix.** A machine tells its peers its address when it starts, and tells them when it leaves. So the handover finds restarted machines, and exit code 0 needs evidence: a
peer counts as shut down if it gave notice, or if it refuses at an address that the leader or the peer itself confirmed during the leave, or at which the leader lost it. Any other may be running, like a
[silent one](new-silent-peers-look-like-shutdown.md). The evidence is in memory that the supervisor shares with its workers. A file would fail on a full disk, and would outlive a
restart, during which notices are missed. Above 64 machines the lists of peers are now symmetric, so that each machine hears from all that it lists.

**What failed.** Listening on the previous port again, the first fix, does not help a machine that is given another address.

**Tests.** `tests/cluster/test_shutdown_detection.py`, `tests/cli/test_leaderless_leaves.py` and `test_restarted_worker_keeps_its_port`.

**Cost.** Without a coordinator, `worker` exits with 5 after 25 s if two of its peers, or all, have crashed or were down since it started. Each start and leave opens a connection to each of up to 63 peers.
