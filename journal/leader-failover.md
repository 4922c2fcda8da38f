# The loss of the leader and a worker

## The problem

The loss of the leader alone stops nothing, because its successor adopts the generation. With a worker, training stopped for 7 s: 4.2 s until the lease expired, and 2.5 s in which the successor waited for the dead worker.

## The lease

| Option | Verdict |
|---|---|
| A shorter lease | An etcd election takes up to 2.2 s, and would then end terms. |
| Workers report their closed connections | A leader also closes the connections of workers that it evicts. |
| Take over on any refused connection | A wrong `--advertise` or a rejecting firewall would make the coordinators depose each other indefinitely. |
| **Take over if a port that has answered in this term refuses** | Chosen. A firewall rule then costs one takeover, because the deposed leader never reaches its successor. |

Followers request `/healthz` every 0.1 s on one connection. The takeover is the existing preemption, a compare-and-swap on the lease of that term.
Safety never rested on the lease's duration, but on epochs, and every write to the store checks the lease.
A leader whose host is silent, as after a power loss, still costs the lease's 4 s.

## The first generation

Starting as soon as the connected workers hold every chunk would start with about two thirds of them, and move chunks for nothing. So the leader still waits until no worker has connected for T/10,
which exceeds their retry interval, instead of T/2. Two parts of the first attempt were wrong:

- It took the end of the old generation from `Hello` alone. A worker can reconnect before it notices the loss, and the leader then waited T/2 to adopt a dead generation. Heartbeats now show that too.
- It asked only for the chunks. With `--min-workers`, joiners then replaced a late member without their probation, which the simulator's test of that caught. The former members must now suffice.

## Measured

Eight machines and three coordinators on etcd shared eight cores of a busy host, at batch 65,536. The leader and one machine were killed once in 30 s. Old and new alternated, and every ledger equalled the one-worker run's.
These runs had the first attempt, whose path in this scenario is the same.

| Code | Stop, s | Share of the time in training |
|---|---|---|
| Before | 6.98, 6.99, 6.90 | 0.748, 0.753, 0.757 |
| Only the lease | 3.05 | 0.885 |
| Only the first generation | 4.83 | 0.825 |
| Both | 0.85, 0.87, 0.91 | 0.951, 0.948, 0.945 |

Of the remainder, detection takes 0.06 s, the reconnections 0.15 s, the wait of T/10 0.5 s, and the first step 0.15 s.

The final code stopped for 0.92 and 0.90 s in one run of 60 s, a share of 0.956. A paused leader and worker cost 5.8 s, and a single coordinator that restarts after 1 s cost 3.7 s.
A faster takeover from a silent leader was not tried. It would depose an overloaded one, and the workers would also have to leave a silent connection sooner.
