# Machines that joined a job with other exclusions exited 2 at a switch back

**Found by** the independent test of the cluster. The second job then lacked its quorum.

**Cause.** An unfinished run with equal settings counted as another cluster's on each machine that did not have the leader's run.

**Fix.** Any machine that has both runs shows that they are of one cluster.

**Test.** `tests/cli/test_switch_of_added_machines.py`.

**Cost.** A machine of another cluster is refused after T, not at once.
