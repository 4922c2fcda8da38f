# Voters, and a leader whose work is linear

## Problem

On 512 and on 999 real one-core machines, step 1 was never published, with any failure timeout. The coordinator used a
whole core and 1 to 1.6 GB, dropped every worker after 9 s, and did not recover. Four costs were quadratic in the N machines:

| Cost | Why | At N = 1,000, computed |
|---|---|---|
| Bytes per save | A record named N machines, went to N, and came back twice in each of two replies | About 300 MB |
| Work per save | Each of about 3N messages started several scans of all machines | Tens of millions of operations |
| Bytes per generation | A plan of N members went to N workers | 30 MB and more |
| Admission | Each hello was compared with every machine | |

A loop made it permanent. A leader that was more than T behind sent no heartbeats, so all workers reconnected at once, every
0.15 s. Their TLS handshakes, hellos and probes put it further behind.

## Why it went unnoticed

- **"512 workers" was tested as 3 to 64 machines.** All four costs depend on machines, not workers. The largest real cluster
  had 64, where they are 250 times smaller than at 1,000. The capacity model had no term for the coordinator, because it
  carries no tensors.
- **The simulator's leader is infinitely fast.** Simulated time does not advance while the leader computes, so no amount of work
  could make it late. And it ran 2 to 14 machines.
- **No test counted anything.** Timed tests are rightly banned, but nothing replaced them with counts of operations or bytes.
- **The simple design hid the cost.** "After every event, advance everything" and "everyone stores everything" made the
  safety argument short, and each `list_usable()` looked cheap where it was called.
- It was one command away: `train --workers 256 --machines 256` took over three times as long as on 3 machines.

Now `tests/simulation/test_large_clusters.py` counts the leader's executed lines, messages and bytes at 200 and 800 machines.

## Decisions

**15 voters, all of which store each record.** The quorum rules and their model check stay as they were, and a released run
is just a record with many members, which the next record replaces. A larger set was weighed by the chance that a random
loss blocks the run (binomial; a live leader needs a write quorum, a new one a read quorum):

| Voters | A tenth lost: live / new leader | A third lost: live / new leader |
|---|---|---|
| 15 | 3e-05 / 3e-04 | 8.8% / 20.3% |
| 31 | 7e-09 / 6e-08 | 2.7% / 5.9% |
| 63 | 4e-16 / 4e-15 | 0.3% / 0.7% |

Blocked means a pause until machines return or are retired, not a loss. 31 would be three times safer against a third failing
at once, for twice the record and twice the disks that a commit waits for. Losses that do not come at once are handled by
replacing each lost voter within a pass, so 15 stayed.

**Slow voters are dropped, not outvoted.** Publishing on a majority, as Raft does, would never wait. But "all members have
it" is what lets three machines survive an old disk, so a slow voter is instead left out of a second record. That record
adds no successor: one that needs the whole ledger would be the next slow voter, for ever. The first idea, one timeout of
T/5 for all sizes, would shrink three machines to two members at each hiccup; below five members it is T.

**One pass per tick.** Making every part incremental would have spread the bookkeeping over all of `control/`. Instead a
message only updates its own state, and the old scans run once per 50 ms. That adds up to a tick to each phase of a save or
recovery, so clusters of up to 32 workers still run the pass after every event.

**Listings without manifests.** A machine used to list its chunks against its copy of the manifest, which a non-voter may
lack. Sending each the manifests costs N x 150 kB for the weekly job. It now lists (index, 8 bytes of hash) for what it holds,
only when probed, and the leader adds each reported save.

**Non-voters copy from peers, at most every 2T.** A copy at every save would cost each machine three fsyncs and a handshake. A copy
is stored under the acceptance rule of a commit, so the model check already covers it. It deletes no checkpoint: it can
arrive late, while a recomputation is writing an old step. Deletion follows the leader's `Published` message instead.

**The plan goes down a tree** of fan-out 32, compressed. Differences from the previous plan would not help the first
generation, or workers after a restart. A worker whose parent does not answer within T/5 asks the leader, so slow first
packets cost bytes and not time.

**A worker leaves a silent leader only for a better connection.** A longer timeout would delay failover. `TCP_USER_TIMEOUT`
tells a busy leader from a dead host, but not from a paused process or through a proxy. So the worker looks for a leader
while it keeps the old connection, and stops as soon as that speaks. If the same coordinator accepts the new one, the old one
gets T/5 more: a leader that wakes up accepts before it sends heartbeats.

**Handshakes in batches of 16.** asyncio accepts as many connections per iteration as its `backlog`, which was 4,096.

**Two reports per save.** Hashes first, from their own thread, then durability. A single report would have put the
comparison of all holders behind the slowest disk. The repair skips a save whose third copies are still being written;
otherwise it would copy them a second time after each generation's first save.

**Confirmed reads on SQLite need a write quorum**, not the shared store's confirmations. With those, a two-machine job would
show no saved step whenever one machine is down. A second coordinator there has an empty or old store, which is already
one fault.

## Results

The real leader with simulated workers, per machine (`python -m tests.simulation.scaling 1000 10000`, one run on a busy
host, before the rate limits below). Each phase ends with a published save. Heartbeats and sockets are not included.

| Phase | Messages at 1,000 / 10,000 | Bytes | Microseconds for messages | Microseconds for one pass |
|---|---|---|---|---|
| Start | 10.2 / 10.0 | 1,288 / 1,198 | 41 / 40 | 1.6 / 2.9 |
| Save | 4.4 / 4.0 | 482 / 326 | 22 / 24 | 3.1 / 5.7 |
| One machine lost | 5.7 / 5.1 | 1,123 / 958 | 24 / 21 | 5.6 / 9.2 |
| New leader | 8.7 / 8.2 | 5,489 / 5,376 | 44 / 31 | 3.1 / 5.6 |
| A tenth lost | 7.2 / 6.7 | 1,173 / 970 | 35 / 29 | 4.9 / 7.3 |

Real processes over TLS on one 32-core host (`python -m benchmarks.many_machines DIRECTORY --workers N --machines 3 N`), also
before the rate limits. Other jobs ran beside them, at load averages of 100 to 400, so the times are rough. All ledgers were equal.

| Workers | Seconds on 3 machines | Seconds on N machines | Coordinator on N: cores | MB | Status p99, s |
|---|---|---|---|---|---|
| 512, three alternating pairs | 26.2, 30.2, 54.0 | 28.2, 48.9, 23.7 | 0.15 to 0.23 | 325 to 378 | 0.6 to 3.7 |
| 1,000, one pair | 40.0 | 43.4 | 0.19 | 488 | 2.7 |

The changes were built together, so their separate gains were not measured, except for these two.

**Connect timeouts made a second collapse.** With 300 machines on the busy host, a restarted coordinator took 15.4 s to find its
quorum. Attempts gave up after 2 s in its accept queue, and still cost it a handshake each. With 10 ms more timeout for each worker of
the ring, and the workers of a crowded host at a lower priority, it took 3.9 s, and no attempt timed out (one run each).

**Linear was not enough on small virtual machines.** With 116 real machines, a coordinator on two cores used 0.09 of a core with
rare saves, and 0.22 with a save every 2 s and three readers. A message costs 0.3 to 0.8 ms there, so 1,000 machines
would have taken 0.7 to 1.9 cores. The rates are now bounded, at the price of later detection and fewer saves:

| At 1,000 workers, computed | Before | After |
|---|---|---|
| Heartbeats a second, in both directions | 2,000 | 500 |
| Passes a second | 20 | 4 |
| Shortest default save interval | 2 s | 10 s |
| Interval of the non-voters' copies | 10 s | 30 s |
| Silence before a worker looks for another leader | 5 s | 15 s |

## Wrong guesses

- That retired members could be left out of confirmations, as they are left out of the other quorums. See model-check.md.
- That a store with the head was enough after losing all voters. It has no ledger, and the non-voters' copies are seconds
  older, so the run waited for ever. Hence `lost_head`.
- That "three members survive an old disk and a lost store" covers every history of three machines. It does not cover
  A, B replaced by A, C: only A has seen both, so A's old disk and B are a complete, outdated membership. Waiting for the
  absent machines too would close that, but would demand `retire` after every lost store with one machine down.

## The rules for choosing voters, with their reasons

| Rule | Reason | Example |
|---|---|---|
| A record has at least two voters, unless all other machines are retired. A single voter publishes only an existing save. | One disk is not a durable copy. | With only A running, the job pauses. |
| A lost voter is replaced at once by a non-voter. If there is none, the next record has one voter fewer. | Losses at different times then do not add up to a lost quorum. | Of 100 machines, 6 voters fail, and a minute later 6 more. Each time 9 of 15 remain. |
| A slow voter is left out for 12T, or until it reconnects, unless its zone needs it. It is slow if it has not stored a record after T/5, and after three times as long as a majority took. If it answers within T, and was not slow in the 2T before, it returns at once. | A slow disk must not delay publication. | Of 15 voters, one has a disk that hangs. It is replaced after T/5. |
| If fewer than five voters would remain, that timeout is T instead of T/5. | Few voters tolerate fewer faults. | Of A, B and C, C's disk hangs. After T, a record with the voters A and B is published. |

Non-voters also promise epochs. They copy the published record, job, manifests and ledger from a peer, at most once in ten heartbeat
intervals (2T up to 333 workers). After an archive, a job revision or the last save, they copy at once.
