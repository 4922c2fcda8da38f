# A machine with a new IP address never returned

**Found by** the independent test of the operator's tools, under systemd. The machine reconnected, and failed every probation at its old address.

**Cause.** Without `--advertise`, `worker` chose its address once. Only one whose coordinator did not resolve at the start chose it at each connection.

**Fix.** Once the machine no longer has its first address, it advertises the one that routes to the leader, unless `--advertise` is given.
The first version always did so. The independent test of failovers then made all workers unreachable with a standby on a management network.

**Test.** `test_workers_do_not_keep_the_address_that_they_had_at_their_start`, `test_a_leader_on_another_network_does_not_change_the_advertised_address`.

**Cost.** None.
