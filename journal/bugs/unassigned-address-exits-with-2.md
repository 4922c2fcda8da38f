# An address that was not assigned yet counted as bad usage

**Found by** the independent review of [the shared causes](../shared-causes.md), in a network namespace.

**How it showed.** `coordinator` and `worker` exited with 2 if no interface had the address of `--listen`, as during a boot. The systemd units and the chart do not restart after that code, although the same command ran once the address was added.

**Cause.** Every error of `bind` became an `InputError`.

**Fix.** `EADDRNOTAVAIL` exits with 1.

**Test.** `tests/cluster/test_unassigned_address.py`. In the namespace, both commands now exit with 1.

**Cost.** A service with a mistyped address keeps restarting, with the same message.
