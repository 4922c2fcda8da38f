# A machine with a new IP address never returned

**Found by** the independent test of the operator's tools, under systemd. The machine reconnected, and failed every probation at its old address.

**Cause.** Without `--advertise`, `worker` chose its address once. Only one whose coordinator did not resolve at the start chose it at each connection.

**Fix.** Each connection chooses it, unless `--advertise` is given.

**Test.** `test_workers_do_not_keep_the_address_that_they_had_at_their_start`.

**Cost.** A machine that reaches two coordinators through different interfaces advertises the one that routes to the leader.
