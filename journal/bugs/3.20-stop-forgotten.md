# A confirmed `stop` was forgotten at a failover

**Found by** the independent test of the commit protocol. All machines were paused, `stop` exited 0, the leader was killed, and the follower trained on.

**Cause.** The stop was stored only in a commit record, and the state became `stopped` even if no record could be written.

**Fix.** The HTTP API writes the stop to the control store's key `commands` before the leader sees it, and answers 503 if that fails. Each term starts from that key.
A stop binds every process that did not find it in the store at its start. Clocks are compared only for a stop that the store has lost, or if the store was down at that start.
With the default SQLite store the stop stays in the process: only a restart reads that store, and a restart resumes. So `stop` needs no write to a full disk.

**Rejected.** Failing `stop` without a quorum: it must return under every failure. Clearing the stop when a restarted coordinator starts its term: a refused
job file would then let a follower train. It is cleared after that term's first publication.

**Limit.** A second running coordinator with its own SQLite store learns of a stop only from the voters. If none was reachable, it trained on; see [KB46](KB46-stop-and-second-store.md).

**Tests.** `test_stop_without_a_quorum_binds_the_next_leader`, `tests/faults/test_durable_commands.py`, and a check of every simulated publication.

**Cost.** One etcd write for each request.
