# Parallel tests could choose the same port

**Found by** one failure of `test_machines_with_new_addresses_take_the_handover` on a loaded host: a worker could not listen, because its address was in use. The other process is unknown.

**Cause.** `find_free_ports` drew from one range in every process, and a port stays unbound until its server has started.

**Fix.** Each xdist worker cycles through its own part of the range. Programs outside the test run can still take a port.
