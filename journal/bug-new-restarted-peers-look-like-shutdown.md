# Machines that restarted on other ports counted as shut down

**Found by** the independent test of the fixes to handovers and the next job.

**How it showed.** Between two jobs, two machines restarted, and two others then left with exit code 0 and without a copy.

**Cause.** Only a leader updates the addresses, and a refused connection counts as a machine that has shut down.

**Fix.** A worker without a fixed port listens on its previous one again. `test_restarted_worker_keeps_its_port` shows it.

**Still open.** A machine that is given another address while no coordinator runs cannot be found: `test_peers_with_new_addresses_are_no_shutdown` is expected to fail.
