# One process that ran out of memory could stop a systemd unit for good

**Found by** reading, in the independent test of the operator's tools. It was not reproduced: the test host has no memory controller of cgroup v2.

**Cause.** By default, systemd stops a unit when the kernel kills any of its processes (`OOMPolicy=` in systemd.service(5)). The SIGTERM is a planned leave, and its exit code 6, or the coordinator's 5, prevents the restart.

**Fix.** Both example units set `OOMPolicy=continue`, so the command replaces its child as after any crash.

**Test.** tests/deploy/test_systemd_units.py checks the setting, and runs no systemd.

**Cost.** None.
