# Keeping membership changes off the critical path

## Problem

In the weekly job on 16 machines, a leave or a join stopped training for 7 to 12 s. Each machine holds 450 MB of
state. Reading the code gave these costs, all before the new generation's first step:

| Cost | Size on 16 machines | Now |
|---|---|---|
| Waiting for the killed worker to restart | 0.5 s | None, if the survivors have every chunk twice |
| Copying lost replicas, mostly from four neighbours | 650 MB | While training runs |
| A joiner's state, over its one link | 450 MB | While training runs |
| Reallocating the held state twice, and rehashing it | 900 MB of copies | Kept chunks stay in place |
| Repairing the compute weights after an aborted step | 300 MB to each worker | 10 MB: rows are fetched (embedding-rows.md) |
| TCP and TLS handshakes, three at a time | About 25 | Only for new peers |

These are sizes, not timings: the old path was not profiled phase by phase.

## Rebuilding a replica

| Option | Verdict |
|---|---|
| Scatter each machine's chunks over all others, and copy before the first step | 30 MB a machine, so fast enough for a crash. But then any three failures lose a chunk (560 triples instead of 16), and a join still needs 450 MB. Not built. |
| The new holder buffers each step's totals, and applies them to a snapshot | It puts a third kind of holder into the step's routes and checksums, and the source must keep the snapshot. Not built. |
| Copy the live memory, then repeatedly what changed, as in the migration of a virtual machine | Chosen. It needs one thing from the step: a row of the holders may be short. |

The last works because a step changes few embedding rows. It does not work for dense chunks, which therefore move
at once. Its price is one more generation after a crash, unless the machine returns first.

Changed rows are found by a 32-bit hash of each 64 bytes. A log of touched rows would be exact, but costs every step
and ties the copy to the optimizer; a shadow copy doubles the memory. Scanning takes 94 us for a chunk of 512 KB.
The rounds read memory that a step is writing, without a lock. That is safe because only the last round counts: it
runs between generations, and a 64-bit checksum of the whole chunk follows it. The next save compares SHA-256.

Moves of at most 4 MB per second of the failure timeout still block, because a second generation would cost more
than copying 20 MB. That covers small jobs, and the weekly job from about 400 machines on.

## Placement

The first plan was a placement with the fewest moves: fill each lost replica on any machine. After a few changes its
holder sets are as good as random, which is the first option above. So the groups of consecutive machines stay, and
one lost chunk causes one to three moves. The count includes the small chunks that a moved one displaces.

The groups were first consecutive in name order. Destroying 12 adjacent machines of 128 then took every copy of some
chunks, and the job recomputed from step 0. They now follow the hashes of the names, which makes that a random loss:
about 8% for 12 of 128, by calculation. A fourth replica by default was not measured, and is left to `--replicas`.

Placing small chunks first made the placement stable, but with few large dense chunks it left a joiner's group
without any. Two fault tests then waited forever for a failpoint. Descending size with one pass for each size is
stable too.

`python -m benchmarks.generation_setup 16 128 512 1000`, processor time on a busy host:

| Machines | Placement | Moved chunks per lost one | Ring set-up | Peers | New peers |
|---|---|---|---|---|---|
| 16 x 1 | 29 ms | 1.43 | 36 ms | 13 | 0.4 |
| 128 x 1 | 30 ms | 1.96 | 45 ms | 28 | 5.8 |
| 512 x 1 | 51 ms | 2.82 | 56 ms | 32 | 7.1 |
| 1000 x 1 | 146 ms | 1.02 | 43 ms | 35 | 4.9 |

The old placement took 110 to 140 ms at these sizes, and gave three dense chunks to each of the first 158
machines. New peers come mostly from the factor groups, which are consecutive machines and so shift by one.

## Measured

The weekly job with TLS and default settings, on virtual machines with a round trip of 2 to 3 ms; single runs, before
the groups followed hashes. The *stop* runs from the end of the old generation to the end of the new one's first step,
less one median step (`python -m benchmarks.generation_changes`). A crash also loses the step in flight.

| Machines | Median step | Crash | Rebuilt replicas enter | Join | Preparation of the join |
|---|---|---|---|---|---|
| 16 of 2 cores, first version | about 0.5 s | 1.3, 1.3 s | 1.5, 1.2 s | 1.5, 1.4 s | 5.4, 4.6 s |
| 16 of 2 cores | 0.41 s | 1.02 s | 0.75 s | 1.12 s | 6.8 s |
| 258 of 1 core | 0.205 s | 2.75, 2.02 s | not needed | 1.51, 1.59 s | 0.7, 0.5 s |

The ledgers of the last two runs are equal over their 141 common steps.

In the first version the two steps after the first took up to 2.1 and 1.3 s. Three changes followed, and were measured
only together: a prepared change skips the first save, it waits for the step boundary, and workers keep their shares
of the batch. The first steps after a prepared change then took 0.5 to 0.6 s.

On 258 machines, 60 s with two crashes and two rejoins saved 223 steps. At the mean step time of the fault-free
window before it, 0.226 s without and 0.240 s with its warm-up, a crash and rejoin costs 3.2 to 4.8 s: 92 to 95% of the
goodput at one a minute. 512 machines were not run. One worker's phases there:

| Phase | After a crash | At a join |
|---|---|---|
| Survey and plan | 0.19, 0.41 s | 0.19, 0.27 s |
| Ring set-up and links | 0.54, 0.08 s | 0.36, 0.11 s |
| Loading chunks | 0.29, 0.38 s | 0 |
| Check and repair, with the wait for the slowest worker | 0.84, 0.75 s | 0.80, 1.05 s |
| First step | 1.04, 0.54 s | 0.31, 0.29 s |

The check is the largest part. It is a barrier, so it includes the slowest worker's links and loading. The next gain
would be to connect to a prepared generation's new peers during the preparation.

## Wrong guesses

- The snapshot of a save was expected to need copy-on-write. It takes 30 to 100 ms once the heap is warm. The
  background hashing and writing is what slows the next steps, so prepared changes skip that save instead.
- Joiners were to prefetch 300 MB of compute weights, and to compute the initial ones locally. Fetching rows from
  their holders left 10 MB, which the owners broadcast.

## Not done

- With one computing worker, or slices above 32,768 samples, workers still copy the embedding tables. A joiner, or a
  crash in mid-step, then costs a broadcast of the tables before the first step.
- There is no probation when no generation can run without the new workers.

## The leader's part, and postponed joins

On 512 machines a crash stopped training for 3.1 s and a join for 2.3 s, which leaves 91% of a minute.

The real leader was traced in the simulator with the weekly layout and 512 machines, where messages cost nothing. From a crash to the plan took 0.59 s, of which 0.1 s was
computation. The rest was four waits for the next pass, 150 ms apart: to notice the loss, for the last answer to the survey, for the ledger entries, and to start. A pass now
follows each of those events at once. The leader also read a report of a closed link from every worker, a third of its messages during a survey, at 0.3 to 0.8 ms each on a virtual machine. A worker now
holds that report for 1 ms per member, and drops it if the survey arrives first. No history copy starts during a change: one was 496 requests and answers.

Placing the chunks takes 45 ms. An incremental placement could save no more than that, and was not built.

One worker's processor time, with the weekly dense layers on 12 machines of one host (median, over three crashes):

| Phase | Time | Remark |
|---|---|---|
| Routes and task graph | 15 to 19 ms | 56 ms among 512 |
| Links | 11 to 14 ms | |
| Loading chunks | 59 to 92 ms | It waits for the links, although it does not need them. |
| Comparing the compute weights | 6 to 8 ms | A barrier |
| Repairing them | 23 to 36 ms, and 5 to 7 MB sent | After two of the three crashes, on every worker: the aborted step had applied some differences. |
| First step | 165 to 300 ms, where later ones take 55 | The save at the start. It replaces the next regular one. |

A lone joiner among 512 needs 512 times the change's duration, 20 minutes, to make up for it. Options:

| Option | Stops a minute, with a crash and a rejoin in each | Verdict |
|---|---|---|
| Admit at once | 2 | Before |
| Admit at most once a minute | 2 | It only merges joins with each other. |
| Prefetch, and wait for the next crash | 1 | The rounds would load the holders for the whole wait, and the copies would still be outdated. |
| **Probation only, and wait for the next crash** | 1 | Chosen. The joiner's chunks move like lost replicas. |

The wait ends 90 s after the last failure, so that a quiet cluster becomes complete. A missing machine costs 0.2% meanwhile. None of this has run on real machines yet.

## A long ledger

At step 250,000 a joiner peaked at 1,366 MB, and the member that served it at 705, where a member has 165. The ledger was in memory as objects and three times as text. Workers now read, send and write it in
blocks of 2 MB, and keep received pages in an unnamed file: the peaks are 191 and 179 MB. The joiner still became a voter at once, so that no save was published for 5 s. It also answered
the survey 2.7 s late, behind 128 pages on the same connection, while no step ran. It now copies the ledger from a peer before it votes or starts its probation, and the longest gap between publications was 0.8 s.
