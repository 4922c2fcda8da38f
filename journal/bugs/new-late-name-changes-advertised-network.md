# Workers that started before the coordinator's name resolved followed a standby's network

**Found by** the independent test of the cluster. After a failover to a standby on a management network, the job stalled.

**Cause.** A gap of 83b0dbbf: such workers have no first address, so each connection chose the advertised one.

**Fix.** The first routed address takes that role, and holds while it is local. A restarted worker process chooses it from the listed coordinators, as `worker` does at its start.

**Test.** `test_the_first_routed_address_is_advertised_while_it_is_local`.

**Cost.** On such a machine, each start of a worker process waits for the resolver.
