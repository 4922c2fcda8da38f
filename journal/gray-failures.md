# Gray failures

## Problem

The released failure detector knew two things: closed or silent connections, and disk operations that hang. With one sick machine:

| Fault | Result |
|---|---|
| Training thread blocked, or the dataset blocks on open | No step for 330 s; `running` with a stale rate; `stop` did not return |
| Runs 10% of the time | 6% of the rate; `slow_machines` empty |
| No file descriptors, or a port that refuses | Healthy machines quarantined 6 of 6 and 4 of 7 times |
| Link capped at 40 Mbit/s | Half the goodput; a healthy machine blamed first; the slow one readmitted twice |
| Disk capped at 5 MiB/s | No publication for 113 s |
| 3% packet loss | About 10% of the goodput |

The opposite error existed too: on 128 healthy machines, `slow_machines` named 49, because it listed every processor below 75% of the median.

## Hangs

| Option | Verdict |
|---|---|
| A deadline for each step, from recent steps | The first step has no history, and takes over 20 s at batch 2,097,152. It does not say who is late. |
| The process's CPU time | Heartbeats and readers' confirmations use CPU in a blocked process, and one of 1,000 workers on 32 cores gets only 3%. |
| **The CPU clocks of the threads that train, progress counters, and declared waits** | Chosen. A thread is blocked if it has work, declares no wait, finishes nothing and runs under 1% of the time. |

The deadline from recent steps remains for a thread that spins. When all workers wait, the graph of waits is a cycle, since the
culprit waits for the step's result. So each worker reports its earliest missing frames, and the suspect is the sender that lacks only later ones.
That order is a heuristic, so the first stall only starts a new generation.

## Slow machines

These were rejected by reasoning, without a measurement:

- **Busy time against the median.** Rank 0 and the holders work longer by design.
- **Time per sample.** A slice that has shrunk to an eighth is dominated by fixed costs, so it confirms its own suspicion.
- **TCP's busy time or round trip.** Delayed acknowledgements and a receiver that computes both look like a slow link.
- **Evicting on trial and comparing.** Every trial costs two generations.

Chosen: a send time in each frame header (8 bytes), so that a wait splits into "not sent yet" and "in transit", and a timer
that shows suspensions. The timer is needed because a process that is stopped while it waits sees transit time, and accuses its sender.

The gain of an eviction is computed against the next slowest machine, not the median. Steal time has a continuous tail on
real virtual machines, and evicting its top one by one would cost a generation each and gain little.

Wrong guess: a blocked thread was first evicted as "runs only 4% of the time", before its own deadline. The machine was right and the
reason misleading, so blocked workers are left out of that measure.

No false eviction on a host with a load of 200 to 390 on 32 cores, in 70 fault tests; nor with 96 machines on 4 cores (T = 2 s), or with batch
2,097,152 on 5 machines and 3 cores (T = 1 s), each observed for about 40 s.

## Broken links

The first link timeout aborts everyone, so the leader usually saw one link, and chose an end by name. Tie-breaks (the
accused end, earlier suspicion) only change which case is wrong. A detour makes the tie harmless: a healthy pair trains on, and a sick machine produces a
second broken link. Workers also report links that are about to time out, which identifies an isolated machine at the first timeout.

## Packet loss

Four machines in network namespaces on one busy host, 3% of one machine's packets dropped, no eviction allowed; one run each:

| Smallest retransmission timeout | Mean step without loss | With loss | Longest step |
|---|---|---|---|
| 200 ms (the kernel's default) | 54 ms | 94 ms | 1,182 ms |
| **20 ms** | 49 ms | 46 ms | 102 ms |
| 5 ms | 48 ms | 45 ms | 122 ms |

## Found by the new tests

- A voter in a crash loop stored each commit and died before its publication, so manifests accumulated on its disk. A commit now deletes
  the lone manifests of the record that it supersedes.
- Under `ulimit -v`, `Thread.start` never returns if the new thread cannot allocate, and it holds the lock of all executors. The event loop then
  blocks too, so only a signal handler can end the process.

## On real machines

Five weekly jobs at once, each on 16 virtual machines of 2 cores (round trip 2 ms, tunnelled traffic, processors that differ by up to 2x),
with default settings and `--min-workers 14`. One run of each fault, by `python -m benchmarks.gray_failures observe URL --seconds 80` (62 for the last two).

| One machine, from mid-run | Blamed | Training resumed | Mean step before | After | After it was killed | Longest gap between publications |
|---|---|---|---|---|---|---|
| None | Nobody | | 417 ms | 413 ms | | 31 s |
| Runs 10% of the time | 9.2 s | 10.8 s | 381 ms | 475 ms | not measured | 29 s |
| Link capped at 40 Mbit/s | 14.6 s | 16.1 s | 393 ms | 453 ms | 437 ms | 30 s |
| Disk capped at 5 MiB/s | 45.7 s | 47.1 s | 393 ms | 467 ms | 465 ms | 31 s |
| 3% packet loss | Nobody | | 385 ms | 381 ms | | 31 s |
| Training thread blocked | 16.3 s | 17.5 s | 467 ms (15 machines) | 465 ms (14) | not measured | 36 s |
| One link cut (with the 3% loss still on) | Rerouted at 5.6 s | 7.7 s | 369 ms | 362 ms | | 30 s |

Each blame was right, and each evicted machine failed its probations while it was sick. The throttled one returned after it recovered. All ledgers
equal the fault-free job's (448 to 547 entries). One healthy machine retransmitted 635 of 6.9 million segments with the 20 ms timeout.

The capped disk is found only during a save, and steps did not wait for it meanwhile. Its eviction is a loss between archives, and larger than
assumed: steps on 15 machines took 11 to 25% longer than on 16, not 7%. The cause of that was not examined.

## The resulting detectors, with their reasons

| Symptom | Kind | `reason` of the `quarantined` event |
|---|---|---|
| A training thread neither computes nor waits for others for 3T. After 60T the worker restarts itself. | `hung` | its training thread is blocked |
| It computes, but finishes nothing for 10 recent steps, and at least 6T | `hung` | its training thread makes no progress |
| A read or a write hangs for 3T | `hung` | a disk operation makes no progress |
| No file descriptor is free | `hung` | it has no free file descriptors |
| A failed disk, a damaged history, bad data, or a failed probation | `unusable` | its disk failed ..., it failed its probation ... |
| An unexpected exception, such as `MemoryError` | `error` | it failed with ... |
| A member crashes or is silent for T, or a joiner is lost. A worker whose event loop is blocked is silent, and restarts itself after 6T. | `flapping` | it was lost repeatedly ... |
| All workers wait for each other for three link timeouts. A new generation starts, and the machine that has not sent the earliest frame is logged as `stalled`. | `late_sender` | it did not send a frame ... |
| Two links of one machine are silent or refuse | `broken_links` | its link to ... is broken |
| A processor or a link is slow | `slow` | it runs only ..., its links delay ... |
| A failed integrity check | `wrong_result` | it was blamed for ... |

### When no machine is to blame

| Case | Response |
|---|---|
| A worker waits for the object store, or more than half of the machines hang | Nobody is quarantined. After T the state is `paused`, and `reason` names the waiting machines. |
| The disks of more than half of the machines hang | The same, after 3T at the latest. Disks that hang in turn are each quarantined, and so are those of one zone if two machines are outside it. |
| A machine cannot read the object store, although its peers can | It is quarantined. While steps wait for the store, joiners are admitted at once, since they may have the pages. |
| More than half of the machines have errors | The cause is taken to be the job. It fails after 8 generations without a saved step. |
| `train` cannot do without the machine that has the error | The same, because no other machine can join. A `coordinator` pauses instead. |
| A step is long | No deadline applies to a thread that computes, until 10 recent steps have passed. |

`stop` returns in all these cases. It saves the state in memory if two machines can, even below `--min-workers`. If they make no
progress for 6T, the job stops at the saved step.

### Slow machines

Slices already follow speed, which covers processors that differ by several times. An *eviction*, a quarantine of the kind `slow`,
is for delays that a smaller slice cannot remove. Machines hold different shares of the state, so a machine that works longer than the others
need not be slow. A machine is a *suspect* if it is at least 4 times worse than the median in one of these:

| Measure | How a worker takes it |
|---|---|
| Time suspended, if that is over half of the time | How late a timer fires, or the hypervisor's steal time |
| Processor time per second of work | The process's clock; it also shows a slow dataset |
| Waiting for frames that were already sent, in total and per byte | Each frame has its send time. A link's smallest delay is subtracted. Links within one host do not count. |

If all machines are slow, so is the median, and there is no suspect. The leader compares the machines once per *window* of three heartbeats (0.6T):

1. A machine that is a suspect in three consecutive windows, which must span at least two steps, is listed in `slow_machines`.
2. If the job would be at least 1.25 times as fast without it, the time lost in each window adds to its blame.
3. It is evicted once it has cost as much time as its eviction and its return will.

Example: one of 16 machines is suspended 60% of the time, so the job runs at 40% of its speed. Without that machine it would run at 15/16, so the machine is evicted. If a second
machine is suspended 55% of the time, evicting only the first gains too little, so both are evicted or neither.

| Limit | Reason |
|---|---|
| Two machines and `--min-workers` always remain. An eviction ends when the job would otherwise pause. | Slow is better than stopped. |
| At most one machine in 8 is out for being slow, or one. | A wrong measurement cannot empty the cluster. |
| Links are not judged while chunks are prefetched. | That traffic fills healthy links. |

An evicted machine stays out while its heartbeats show it suspended for over half of the time. No other speed is measured before its return.
