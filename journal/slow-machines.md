# Slow machines in the weekly job

## Problem

At commit 89401aa0 on 64 x 8 cores, [the week's](whole-week.md) steps took 2.1 s with a crash every 30 s, and 0.9 to 1.4 s without. With the synthetic source the same machines took 0.73 s.
[Other machines](real-machines-step-and-week.md) had taken 0.43 s at bc450643. This entry analyzes that one run. Only the first of its changes is built, and none is timed on real machines.

The evidence is the events, one machine's trace, 5-second counters of all machines, two samples of `/proc/stat` on each, and profiles of 16. The profiler loaded those 16 during about steps 66 to 90.

## Steal time

Steal was 7% of the median machine's time, over 20% on 13 machines, and 61% at most. That understates it, because an idle core has no steal and the cores were three quarters idle.
The *contention*, steal / (steal + busy time), had a median of 0.20. It was over 0.5 on nine machines, and 0.69 to 0.75 on six, which therefore ran at 25 to 31% of their speed.
Four of those six were slow for all four minutes. The others changed within a minute or two.

## What a step waits for

Measured on the traced machine, which had 6% steal: medians in ms after the start of its backward pass. The first column adds 25 ms for that pass to [the earlier trace](checked-step.md#what-the-paired-step-waits-for).

| Event | Other machines | Synthetic | Store, steps 79 to 110 | Store, steps 60 to 78 |
|---|---|---|---|---|
| Last partial sum | 212 | 370 | 505 | 806 |
| Last total | 263 | 453 | 669 | 946 |
| Forward pass starts | 235 | 448 | 673 | 1,038 |
| Last differences | 338 | 578 | 847 | 1,160 |
| Results of the summaries | 401 | 639 | 969 | 1,303 |
| Step | 413 | 730 | 1,047 | 1,325 |
| Time in the forward pass | About 90 | 223 | 238 | 208 |
| MB of frames | 14.5 | 15.1 | 14.5 | 14.4 |

Of the synthetic run's 317 additional ms, 213 are before the first wave's weights, and 104 in the forward pass. The bytes are equal, and every dense chunk's sum passes through half of the machines, so through several slow ones.
Even with equal slices and all weights present, this machine's passes took about 1.4 times as long as the earlier 115 ms.

**Inferred:** the hosts explain all of that. No run separates them from the code changes between the two commits, which include two more forward waves.

### Threads

The main thread does not spin. The profiles have it in `select` for 99% of the time; `top -H` showed the process's total in its row. Helpers spin for about 50 us and then sleep, and together use about one core.

From the code: a loop ends when its last claimed task ends, and nobody can take over the task of a core that is descheduled. Each hop of a frame also wakes several threads in turn: the tunnel's, the I/O thread, a task thread and helpers.
A virtual core that wakes waits for its host. The split cannot reduce those waits, because they do not depend on the slice.

## Why the split did not help

It did move samples. The traced machine's slice grew to 1.45 times the mean in 50 steps, by its page counts. But it has three limits:

1. It balances only the passes. A slow machine keeps its full part of the hops, updates and page requests.
2. A pair has the speed of its slower machine. With the measured contention, the slowest pass converges to 1.59 times that of an uncontended machine with an equal slice. Pairs of similar machines would give 1.36.
3. **A generation change restored the wrong shares.** Pairs are consecutive ranks, so one loss changes about half of them. `SliceAssigner` restored only the slice of each new pair's first machine, so a slow second machine got a fast machine's share.
   Restored shares are [fully damped](bulk-pages.md#changes), and shrink by at most 1/16 a step. The last generations with crashes had 5 to 8 steps.

This simulation ran the real `SliceAssigner` with the measured contention, a fixed cost of 10% and no noise. It shows the slowest pass in the same unit, about 0.12 to 0.16 s, as the median over the 64 possible losses:

| Restored share of a pair | Step 1 | 5 | 9 | 15 | 25 | 40 |
|---|---|---|---|---|---|---|
| Its first machine's, as in the run | 4.57 | 4.29 | 3.43 | 2.55 | 1.96 | 1.74 |
| The smallest known of its machines | 1.87 | 1.85 | 1.79 | 1.73 | 1.70 | 1.68 |

That agrees with the run: the first 19 steps after the last change took 1.41 s, and the later ones 1.06 s. The profiler and the spare copies also fell into those steps.

## Why no machine was evicted

The heartbeats were not recorded, so this applies the rules to the samples of `/proc/stat`.

| Rule in `stragglers.py` | In this run |
|---|---|
| Suspended for over half of the time | Steal is averaged over all cores, idle ones too. Three machines qualified: 61, 56 and 54%. The next had 48, 46 and 45% |
| The job is 1.25 times as fast without them | The next slowest sets the pace: 61/64 x 0.59 / 0.46 = 1.22 |
| Processor time per second of work | It adds all eight threads and is capped at 1, so a machine must fall below a quarter of one core |
| Three windows, which are 9 s, and then blame of two generation changes | Each generation starts a new detector, and with the crashes they trained for 3 to 16 s |

In the simulation, evicting the six slowest leaves the converged passes unchanged (1.55), so the gain would be in the hops alone.

## What records from the store add

The last eight steps from the store, without a profiler or spare copies, had a median of 0.88 s, against 0.73. All of steps 79 to 110 had 1.05 s.

The traced machine never waited for a page in those steps, and the profiled training threads did not either. So pages delay a step by competing with it, which is inferred:

| Traffic in each step | Measured: median, 90th percentile | It overlaps |
|---|---|---|
| A part of the next window, from 16 machines | 5,500 pages; 148 and 232 ms | The forward pass and the summary, which are both on the critical path |
| The pages that the moved slice lacks | 350 pages; 98 and 188 ms | The first hops of the sums |
| Second copies of shards | 1 MiB, still running at the end | The same as the parts |

## Repairs

Most `repair_started` events are not caused by the restarts. One for 18 machines followed each save without any crash. It is the spare save: 2.4 GB go to the five stable machines, 480 MB each, and `copy_chunks` is not paced.
Those five received 50 to 84 MB/s for 5 to 10 s, about every 27 s, where the others received 20. One of them was rank 0. The six steps after each of two such saves took 2 to 4 s more than the later ones.
With crashes the events had up to 33 machines, presumably for the copies that the lost machine lacked.

## A crash and a join

Medians of the last four of each, in seconds:

| Phase | Crash | Join | Cause |
|---|---|---|---|
| Until the end of the first step | 5.4 | 3.2 | |
| `check` | 1.9 | 0.8 | A barrier. The traced machine's own work took 7 to 43 ms. It waited 0.4 to 2.9 s for the slowest machine's set-up, whose phases are not recorded |
| Of that, repairing dense weights | 0 to 1.0 | 0.2 to 0.4 | After every join, and after three of five crashes |
| `read` | 0.8 | 0.3 | The shifted slices fetch up to 18,000 pages, choose their records, and fetch rows. With a pilot, the choice starts only after `check` |
| `first_step` | 2.0 | 1.7 | An ordinary slow step, with the wrong shares and a forward pass that overlaps nothing |

A killed worker connected again after 12 s. Its preparation took 5.5 to 8.2 s, in which it copied 112 MB beside the steps. It entered 21 s after its crash, and trained for 4 to 6 s before the next one.
So a join cost 3 s, and a second change of the pairs, for 3% more pairs during those seconds. A join is never postponed while replicas are missing (`has_deferred_moves`).

## The start

| Seconds | Wait |
|---|---|
| 0 to 9 | Election; opening the data, 3.6 s; a crash, and a second generation |
| 9 to 14 | Initial state and `check`. No shard was downloaded yet |
| 14 to 34 | The median machine downloads 2.6 GB, at 100 to 180 MB/s |
| 34 to 49 | Another crash, and the slowest downloads. Ten machines finished after 44 s, and the slowest at 86 s. The new generation's first fetch has three steps, so it is cheap enough for the store only when 4% of the shards are missing, not 12% |
| 49 to 54 | The first step |

## One host

Busy loops reproduce the slowdown. `train` ran the `5m` workload in version 3 at batch 8,192, paired, with each worker pinned to its own cores, four in all, on a host with a load of 42 to 52.
After 8 s, three busy loops were pinned to each contended core of the first worker. That worker had `SCHED_BATCH`, so that its waking threads wait as a virtual core does. Median steps in ms, three runs each:

| Machines x threads | Contended cores | Before | With the loops |
|---|---|---|---|
| 4 x 1 | The one | 49, 51, 56 | 96, 106, 143 |
| 2 x 2 | One of two | 45, 42, 44 | 68, 60, 59 |
| 2 x 2 | Both | 45, 42, 41 | 136, 156, 159 |

With four machines, a perfect split would give about 1.5 times the step, and it gave 2.0 to 2.6. Nothing was evicted in 24 s, although the worker had 0.3 of a core.
With two machines, which are one pair and have no split, the step followed the worker's share of its cores. So the barriers of two threads add little; eight were not tried.
The loops cause no steal time, so a rule that reads `/proc/stat` cannot be tested with them, unless it also counts the wait in the run queue.

## Changes, in the order of their gain for the effort

All gains are estimates for these machines. They overlap, so they do not add up.

| | Change | Files in `src/exactring` | Gain |
|---|---|---|---|
| 1 | Restore the smallest known slice of each pair; built, and tested in `tests/step/test_pairs.py` | `step/assignments.py` | 0.25 to 0.4 s of each step while machines crash |
| 2 | Keep a prepared join until the next failure, or at most the usual postponement, if it adds few machines. Some chunks then have two replicas for 30 s instead of 21 | `cluster/control/membership/admission.py` | 2 to 3 s of every 30, and half of the changes of pairs |
| 3 | Pace the copies of spare saves to about 12 MB/s, which still fits their 45 s. Do not pace required copies. The round's deadline must follow the rate, and the newest complete spare save becomes about 30 s older | `cluster/worker/state/loading.py`, `cluster/control/copies/repair.py` | 1 to 3 s of every 27 |
| 4 | Evict by contention: over 0.6, and at most half the median speed. Keep the counts across generations, drop the 1.25 test for it, and judge evicted machines under load | `cluster/worker/health.py`, `cluster/control/health/{stragglers,health_monitor}.py` | Up to the 0.2 s in the hops; the least certain |
| 5 | Change bulk slices only at the start of a window that is not fetched yet, and only for a gain above 10% | `step/work_split.py` | About half of the page requests; 0.05 to 0.1 s a step |
| 6 | Delay second copies of shards while the store is healthy | `cluster/worker/pages/shard_refill.py` | One seventh of the page bytes |
| 7 | Fetch one step first while many shards are uncached, and start the downloads before `check` | `cluster/worker/pages/{page_prefetch,page_windows,shard_refill}.py` | 5 to 10 s, once |
| 8 | Report each phase's maximum over all workers with its machine, and each machine's contention | `cluster/worker/phase_timer.py`, `cluster/worker/step_loop.py` | It names what `check` waits for |

These do not reach 0.43 s with crashes. That figure had no pages, no crashes and faster machines. With 1 to 6, about 0.9 to 1.1 s is likely on machines like these, and 0.6 s on the earlier ones.
