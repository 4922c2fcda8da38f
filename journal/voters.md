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
  had 64, where they are 250 times smaller than at 1,000. The claim for 1,000 was an extrapolation from a capacity model that
  had no term for the coordinator, because "it carries no tensors".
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
replacing each lost voter within a tick, so 15 stayed.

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

**Non-voters copy from peers, every 2T.** A copy at every save would cost each machine three fsyncs and a handshake. A copy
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

RESULTS

## Wrong guesses

- That retired members could be left out of confirmations, as they are left out of the other quorums. See model-check.md.
- That a store with the head was enough after losing all voters. It has no ledger, and the non-voters' copies are up to 2T
  older, so the run waited for ever. Hence `lost_head`.
- That "three members survive an old disk and a lost store" covers every history of three machines. It does not cover
  A, B replaced by A, C: only A has seen both, so A's old disk and B are a complete, outdated membership. Waiting for the
  absent machines too would close that, but would demand `retire` after every lost store with one machine down.
