# Clients trusted a loopback listener of another user

**Found by:** the journal, and shown by the independent test of the connectors.

**How it showed:** `status` printed a hash that uid 65534 served on a free port.

**Cause:** Only listeners checked their peer.

**Fix:** Every connection without TLS to this host asks sock_diag for the owner of the other end: commands, workers,
followers, chunk readers and relays. A connection that awaits `accept` has no inode, and its uid cannot be relied on.
Waiting would block behind a paused server, so the check takes the owner of the listener: closing a listener resets its
queue. A closed socket is refused.

**Test:** `test_a_command_sends_nothing`, `test_a_chunk_reader_sends_nothing`, `test_a_follower_forwards_nothing`,
`test_a_worker_sends_nothing` in `tests/cluster/test_foreign_listeners.py`; seen to fail without the fix.

**Cost:** Two netlink requests for each connection. Root must name another user's run by its directory, whose
`cluster.json` has the trusted owner. etcd is not checked, because it normally runs as its own user.
