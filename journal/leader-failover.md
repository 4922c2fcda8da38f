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

The final code stopped for 0.92 and 0.90 s in one run of 60 s, a share of 0.956.

## A silent leader

After a power loss nothing is refused, so the lease took 4 s, and the workers kept their silent connections for 5 s. Silence alone must not depose a leader, since a busy one is silent too.
But a silent leader costs nothing while the steps go on. So a follower takes over early only with three signs:

- A worker whose steps have stopped, and that has missed a heartbeat, asks it. The worker keeps its connection, and does not dial the silent leader, which would take 2 s.
- Its probe has had no answer for 1 s. That time is counted in intervals, or a stall of the whole host would depose a healthy leader.
- The lease has not been renewed for 1 s.

A stalled worker also sends a heartbeat as soon as it connects, so that the successor does not wait to adopt its generation. From about 550 workers on, the leader's heartbeats are so far apart that the lease ends first.

| SIGSTOP of the leader and a worker; alternating runs on eight cores of a busy host | Stop, s |
|---|---|
| Before | 5.97, 5.90, 5.91 |
| After | 2.24, 2.28; the third run did not start, because a port was taken |

An earlier run of the first version gave 2.29, 2.58 and 2.31 s. Detection takes 1.2 s, and the wait for the other workers 0.7 s.

## A single coordinator

A restart after 1 s costs 3.7 s, and 4.4 to 4.9 s on a busy host without cached bytecode. There, 2.4 to 2.8 s are the start of the interpreter, 0.5 s the wait of T/10, and 0.4 s the first step.
About a third of the imports is Numba, which only the checks of bundles need. Importing it later would block the event loop instead, and was not done. A standby coordinator avoids all of this.
