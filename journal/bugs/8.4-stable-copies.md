# An unexported run was left only on preemptible machines

**Found by** the independent test of machines' leaves and run switches.

**How it showed.** The stable machines were replaced one by one in the next week. After the loss of the preemptible ones, the earlier run was recomputed from step 0.

**Cause.** The sender preferred receivers that had a copy, and did not know which were stable. Nothing repaired an inactive run.

**Fix.** While a stable machine stays, a stable sender needs one stable copy of each chunk and of the ledger, and offers the ledger to two. A peer that does not answer may be that machine.

Lost copies of unexported runs are now restored too. The leader knows neither their layouts nor their manifests, so it only starts a *sweep*: one machine after the other runs the sender for its inactive runs, with itself among the peers.
A sweep follows 4T after a lasting loss, and 12T after a term's start, a new stable machine or an incomplete sweep. It restores two copies, not `--replicas`, which the run's record does not have.

| Other option | Verdict |
|---|---|
| Each machine reacts to its own list of peers | Not built. Above 64 machines, that list may lack the other holders of its chunks. |
| A sweep reads and hashes each copy, as a handover does | Not built. Every loss would read all unexported runs twice. |

**Test.** `test_stable_machine_hands_over_to_stable_ones` and `test_stable_machine_is_not_released_while_the_stable_ones_are_full` in `tests/cluster/test_handover_release.py` failed before.
`test_lost_copies_of_an_unexported_run_are_restored` in `tests/cli/test_random_leaves.py` has the sweep.

**Cost.** A stable machine exits with 6 if the other stable ones are full. In a sweep, each machine with an inactive run gets a listing from every other; that was not measured above six machines.
