# Lost replicas and copies waited for their machine's return

**Found by** a comparison of the manual with that of d4ffc713.

**How it showed.** After a loss, the machine's chunks had two holders for T to 4T, and its checkpoints two copies. With a crash every 30 s, one machine's chunks always had two.

**Cause.** Speed work: the survivors [kept their chunks](../patch-and-switch.md) and waited for a restart, and the rebuild was [held](../held-joins.md) until the next crash. One loss did not end the paced copies of a spare save either.

**Fix.** The rules of d4ffc713 apply again. After a loss, the dense chunks and small embedding shares move before the first step, larger ones are prefetched at once, and the generation starts with a save.
The copies on disk follow that save, and any loss ends a paced round. No join is held while a replica is missing.

Only a suspect keeps its replicas, until it is lost and for at most T. d4ffc713 stopped all steps for that long, and moved nothing either.

**Tests.** `test_lost_replicas_and_copies_are_rebuilt_at_once` and its neighbours in `tests/simulation/test_switches.py`; `test_no_large_replica_waits_for_the_next_crash` in `test_recurring_crashes.py`.

**Cost.** The gains of those two entries for a crash are gone. Their own measurements give the size; I did not repeat them on 64 machines.

| | With the waits | Without |
|---|---|---|
| A crash to the next step, small model | 80 to 95 ms | 137 to 148 ms |
| The same with 110 MB on each machine | 351 to 372 ms | 548 to 638 ms, and a switch of 441 to 511 ms unless the machine returns first |
| The weekly job on 64 machines with a crash every 30 s, time in stops | 14% | Up to 29%, measured on other machines |

A machine that returns within seconds now also causes copies of its share of each archive, which stay until space is low.
