# Slow machines in the weekly job

## Problem

At commit 89401aa0 on 64 x 8 cores, [the week's](whole-week.md) steps took 2.1 s with a crash every 30 s, and 0.9 to 1.4 s without. With the synthetic source the same machines took 0.73 s.
[Other machines](real-machines-step-and-week.md) had taken 0.43 s at bc450643. This entry analyzes that one run, lists changes, and then describes those that concern slow machines. [Held joins](held-joins.md) has changes 2 and 3.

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

## Eviction by contention

This is change 4. Change 8 came first: the events `contention` and `slowest_phases`.

| Option | Verdict |
|---|---|
| Lower the limit of the suspended share | Rejected. It averages over idle cores, so its meaning depends on the load. Machines with a contention of 0.69 had 46 to 56%, and those with 0.51 had 25 and 34% |
| Pair slow machines with each other | Not built. It gains 15% of the passes (1.36 against 1.59, above) and nothing in the hops. Ranks follow names, and a new order changes every link and page |
| Keep a slow machine as a holder only | Not built. It would keep its chunks and shards, and leave the rings. But it still updates, answers row requests and sends a summary in each step, and a worker's role is fixed at its start |
| Count the wait in the run queue too | Rejected. Machines that share one host would evict each other, and the host would be no faster |
| **A second detector, with steal / (steal + busy)** | Chosen. The rules for suspended machines and slow links are unchanged |

- **The gain is a model with one constant.** A step takes 1 + 0.23 (1 / speed - 1) times its uncontended duration, for the slowest member's speed. That fits 0.73 against 0.43 s at a speed of 0.25, so that run does not validate it.
  The detector subtracts the evicted machines' share of the arithmetic, and caps the gain by the time that the others wait. So nothing is evicted where arithmetic fills the step, or where more than an eighth of the machines are equally slow.
- **One account for all suspects.** With each machine's own blame, they would pass the tolerance in different windows, and each would cost a change.
- **A chunk keeps two holders.** Seven of 64 machines include two of one holder group more often than not, and a crash may follow. Such a suspect waits for the next round.
- **No speed is measured before a return**, since an idle machine has too few clock ticks. The absence doubles instead: in the test, a machine that stays slow is evicted two to four times in 240 failure timeouts.

The first version counted a window without samples as zero. In the simulator, one machine's heartbeats then completed its history a window before the others', so it was evicted at 0.51 while six at 0.7 stayed.
Now a machine is judged only after five measured windows, and only if three quarters of the members have them.

With the measured contentions, the simulator evicts the worst seven in one or two changes, and recomputes no step. [The step's simulation](hop-latency.md) then gives 640 ms instead of 904. If those seven had been healthy, it would cost 6%.
Not counted: the others download the evicted machines' shards. One host has no steal time that differs by machine, so no test with real processes covers an eviction.

## Announced moves

This is change 5. Rank 0 keeps revising the shares, but publishes them only when some slice would shrink by a tenth, and at least six steps after the last move, or three for a fifth. They apply seven steps later.
That is the longest reach of a prefetch, so each worker ends a window before the move, and fetches the next one at its new positions. A move without the announcement would miss pages for up to eight steps.

Only bulk slices from an object store are held, because an imbalance of up to 10% is a pure loss elsewhere. A new generation keeps the old boundaries exactly if its pairs' slices still cover the batch.

`train` with four one-thread machines, 80 steps of 131,072 from a local S3 server, on a busy host, in alternation. All chain hashes were equal.

| | Fetches | Of a single step, which a read may wait for | Pages, in thousands |
|---|---|---|---|
| Moves in every step | 875, 874, 879 | 408, 407, 415 | 1,105, 1,053, 1,102 |
| Announced moves | 448, 464, 472 | 32, 56, 64 | 1,090, 1,093, 1,090 |

The remaining single steps are first windows, and windows that a move cuts short. The gain in time was not measured. The price is that a machine which becomes slow keeps its slice for seven more steps.

### The first version starved the split

It ran in the third week, on machines with AVX2 alone, whose arithmetic took about 0.8 s of a step. Steps 3 to 58 took 1.1 to 3.7 s, and the later ones about 1.15 s.
A first move needed 16 steps: six held, seven announced, three read ahead. With a crash every 30 s, the generations had at most 15, and each one restored the slices in use and forgot the announcement.
The first generation with 16 steps began at step 45. On the traced machine the last total came after 0.8 to 1.2 s in steps 50 to 58, and mostly after 0.3 to 0.8 s from step 59 on, while its own passes stayed at 0.6 s.

That this starvation caused the slow steps is **inferred**: the move was due at step 61, but the slices were not recorded, and no control run excludes other causes. If so, it cost the week up to 50 s. The wrong guess was a generation of 60 steps, from a step of 0.5 s.
No test had combined the delay with short generations; one does now.

A worker now reports its newest announced slice, so the next generation starts with the move. It then fetches the pages that its windows lack. Held shares also learn faster after a change, and a large gain waits only three steps.
The real `SliceAssigner` among 63 machines, three of them 2, 1.7 and 1.4 times slower, with 10% noise and without the steps read ahead; the slowest pass, relative to an equal slice:

| Generation, and its steps | 1: 11 | 2: 8 | 3: 8 | 4: 15 | 5: 20 |
|---|---|---|---|---|---|
| Moves in every step | 1.33 | 1.14 | 1.13 | 1.11 | 1.12 |
| Announced, first version | 2.00 | 2.00 | 2.00 | 1.94 | 1.46 |
| Announced, now | 1.93 | 1.21 | 1.16 | 1.14 | 1.13 |

In one more run of the S3 job above, the quicker moves gave 464 fetches, 104 of them of a single step. The fix has not run on real machines. In the first 260 s of that week, the median contention was 0.01 to 0.06, and one machine stayed near 0.5. It was not evicted, nor was any other, so an eviction by contention has still not run on real machines.
