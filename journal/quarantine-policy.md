# One policy for sick machines

## Problem

Quarantines started at 13 places in nine files, each with its own counters and exemptions, and all were forgotten with the leader.

- A machine that froze 0.3 s after each admission left 13% of the rate. Only losses before a first step counted, and one good step reset them.
- A new leader readmitted a machine that had been excluded for wrong results.
- On 512 virtual machines, machines that ran 47 to 76% of the time were evicted, passed the speed check 10 s later, and were
  evicted again. Each change stopped the job for 2 to 3 s, and goodput was 77% (large-clusters.md).
- Evicting a slow disk made steps 11 to 25% longer, although no step had waited for it (gray-failures.md).

## Options

The first three were rejected by reasoning, without a measurement.

| Option | Verdict |
|---|---|
| Count losses, and quarantine at the third | A freeze costs 5 s and a crash in a small cluster 0.1 s. One count is too late for the first or too early for the second. |
| A shorter heartbeat timeout for a machine with a history | Alone it bounds nothing, and it makes false alarms likelier on a busy host. It was [added later](#the-second-timeout). |
| Compare the rate before and after an eviction, and undo a useless one | Rates on virtual machines drift by more than the gain. |
| **Charge each machine the time that it has cost, and let that decay** | Chosen. |

Blame that decays at 1/12 of the time, with a quarantine that lasts until it has decayed, bounds the long-run loss at 1/13 whatever each failure costs.
Among M > 12 machines the rate is 1/M, the machine's own share of the work. The other kinds fit the same table with a tolerance of none or one finding.

A slow machine stays until its charge equals two generation changes, the price of evicting and readmitting it. That costs at most twice the better
choice in hindsight. A machine that runs at least half of the time is never a suspect for its suspensions, because slices absorb a factor of two. Of the
machines that were evicted on 512, that keeps all but those below 50%. This was not measured on real machines.

The speed checks of probation (83 lines, an echo service and three message types) are gone. The one for processors is replaced for free: an evicted machine still sends
heartbeats, and stays out while they show it suspended. A machine with a slow link returns unchecked, after twice as long each time.

## Measured

Five machines on one busy host, T = 5 s; one freezes 0.3 s after each admission, for 120 s. It froze twice and was then out for 118 s. The others spent 90.7% of the time
in completed steps, against 99.9% before and after. The step rates were 74% of that with the machine killed, and 67% in another run. They compare different minutes of a host whose load varied
between 20 and 100: the median step went from 20 to 10 ms while the membership stayed the same. Two failure timeouts are nearly all of the lost time, so the margin to 90% is thin in so short a window.

## The second timeout

The rates of 63 to 74% above compared different minutes of a busy host. `benchmarks/flapping.py` runs the baseline, the same job without the sick machine, at the same time,
and also reports the share of the time outside stalls, which no step time enters. Once the machine is quarantined, nothing is lost: over five windows of 15 s, the median step was
0.90 to 1.16 times the baseline's, the bytes of a step were within 2%, and the quarantined worker used about 1% of a member's processor time. So all of the loss is two timeouts and three changes.

| Option | Verdict |
|---|---|
| Quarantine after the first timeout too | It returns after a minute, so 120 s still have two freezes, and every single hiccup costs a machine for a minute. |
| Faster heartbeats for a machine that has timed out | The straggler windows and the worker's own timeout count heartbeats. |
| **The same heartbeats, but only 0.3T of lateness, and at least 1.6 s** | Chosen. 1.6 s is the lateness that all fault tests allow with T = 2 s, on hosts with a load above 100. |

The short timeout is charged as a whole one. Otherwise the blame would stay within the tolerance, and a third freeze would use up the gain.

Four healthy machines, T = 5 s, 120 s, alternating runs on a host with a load of 80 to 130:

| | Second stall | Time outside stalls | Steps, relative to the baseline |
|---|---|---|---|
| Before | 5.5, 6.1, 5.3 s | 91.0, 89.7, 90.2% | 81, 83, 80% |
| After | 3.4, 3.3, 3.6 s | 91.6, 91.7, 92.3% | 93, 91, 84% |

The last column is still noisy: the two clusters' median steps differed by up to 18%. In those runs the benchmark also polled only the flapping cluster's coordinator; it now polls both.
Three runs side by side on a quieter host then gave 92.1, 92.9 and 93.2% of the baseline's steps, with median steps within 1.4%.
Three runs since then, at a load of 90 to 145, had 90.8, 89.5 and 92.5% outside stalls, and 97, 91 and 89% of the baseline's steps.

**The backoff is bounded.** Doubling up to 2,880T kept a machine out for 200T after seven pauses, and timed a fault test out. Past three times the decay time, a machine that
still flaps costs 1/37 of the time, while one that has recovered costs its whole share of the work for as long as it is out.

## Wrong guesses

- The first absence of a slow machine was 12 times its charge: 17 s with T = 2 s. Its return then cost 20 s. The least absence is now 24T.
- The cost of a change was that of the last one. The slow machine's own return took 4.2 s instead of 0.1 s, which raised its tolerance and delayed its second
  eviction by 15 s. It is now the least of the last three.

## An eviction outlived its disk

The fault test with a capped link failed once on a host with a load of 55 to 135, and no traceback was kept. **That failure was not reproduced, and its cause is unknown.**
Of 52 runs at a load of up to 215, none failed an assertion. In a copy of the source with evictions of 1T, 16 clusters evicted the capped machine about 240 times, always for its links, and quarantined no other machine.
That is evidence against three guesses: a probe of the probation times out behind the prefetch, a capped link is taken for a broken one, and a healthy machine is blamed.

The event logs did show a defect. Blame belongs to a disk id, but the roster listed evicted machines by name. A machine that returned on an empty data directory

- stayed in `slow_machines` and `quarantined_machines` while it trained,
- counted toward the limit of evictions, so that no other slow machine could be evicted,
- was subject to the check that extends an eviction, which needs one heartbeat instead of three windows. In one of the 52 runs, that evicted it for 48 s during its probation.

The test waits longer than 48 s, so this need not be the cause of its failure. The roster now compares disk ids, and a simulation test covers the case.

## The resulting rules, with an example

1. Each finding adds to the machine's *blame* of that kind. Blame decays at a constant rate.
2. When the blame exceeds the kind's tolerance, the machine is quarantined until it has decayed to 0, and for at least 2T.
3. A repeated quarantine is at least twice as long as the previous one of its kind. It counts as repeated if it starts within 64T of the previous one's end, or
   within that one's duration if that is longer. The table below gives the limits.
4. Afterwards the machine returns through the probation of a joiner, for which no step waits.

| Kind | Tolerance | Decay | Longest quarantine | If the job needs the machine |
|---|---|---|---|---|
| `unusable`, `hung` | None | | 64T; `hung` also for as long as it holds | The job pauses. |
| `error` | None | | 64T | `coordinator` pauses; `train` keeps it. |
| `broken_links` | None | | 64T | It is kept. |
| `late_sender` | One finding | One in 64T | 720T | It is kept. |
| `flapping` | 1.5T of lost time, plus four generation changes | 1 s every 12 s, or every M seconds among M machines if that is slower | Three times the decay time of its blame, and 2,880T | It is kept. |
| `slow` | The time of two generation changes | The same | 2,880T; at least 24T | It is kept. |
| `wrong_result` | One finding | One in 17,280T, which is a day | 120,960T | `coordinator` pauses; `train` keeps it. |

The job needs a machine if fewer than two machines or `--min-workers` workers would remain, or no quorum of voters. Where the table says that it is kept, a
quarantine also ends early as soon as the job needs the machine, and once before a recomputation, since the machine may have the missing chunks.
A flapping or slow machine is also needed if one zone would remain without it, or two of three zones, or one machine in one of two zones.

For `flapping`, each loss of a machine is charged the time for which it was silent, plus two generation changes: one to leave and one to return. Machines that are
lost together share the charge, and a loss before the first step is charged at least 0.6T. A machine also earns credit: among M machines, 1/M of the time for
which it has trained is deducted from its earlier blame.

Example: one of five machines freezes for longer than T after each admission. The steps go on without it each time, but saves can wait for its vote.
The first freeze is charged 5 s, which is within the tolerance, so it returns at once. After the second it
is quarantined for about 2 minutes. The next quarantine lasts 4 minutes, and each later one 6. `python -m benchmarks.flapping` runs this example.
