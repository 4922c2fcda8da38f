# Held joins, inherited ranks and paced spare saves

## Problem

In [the week's second run](slow-machines.md#a-crash-and-a-join), a machine crashed every 30 s. The crash stopped training for 5.4 s, and its join for 3.2 s more: 29% of the time.
Both changes shifted the ranks, and with them the pairs, the slices and the links. Each spare save also sent 480 MB to each stable machine at full speed, and the next six steps took 2 to 4 s more.

On [499 one-core machines](real-machines-step-and-week.md) the second stop had another cause. A share there is small, so its replicas were rebuilt after 5 s, long before the machine connected again.

## One change for a crash and a join

| Option | Verdict |
|---|---|
| Postpone the join as before, also while replicas are missing | No gain. The joiner enters without chunks, and their move is a switch of its own |
| Prefetch, wait for the next failure, and place all chunks anew in it | That is what a loss after a finished preparation did. It moves the lost machine's dense chunks at once, and starts with a save |
| **Prefetch, wait, and use the prepared holders without the lost machine** | Chosen. Only the joiner loads chunks, and the saves keep their schedule |
| Hold every such join for the usual 90 s | After an isolated crash that gains nothing, and leaves two holders for four times as long |

So a preparation is held only if the last two failures were at most 90 s apart, and for at most two of their intervals. The interval is the longest of three, because one cause can end two generations.
The joiners must also need longer than that interval to make up for a switch. That is why 20 machines with a crash every 12 s held nothing in a test, and 32 did. A leave, a missing quorum, or more than two machines' missing replicas end the hold.
Moves without a joiner are held alike, for the 499 machines.

If a further machine connects during a hold, the preparation starts again only if there is time for two before the expected failure. Otherwise, by calculation, a crash every 15 s would cancel every preparation.
A held preparation opens no links, since the plan will differ. Its prefetch ran rounds for two thirds of the time; the pauses now double up to four rounds. That was not timed.

## The joiner takes the lost rank

Ranks were sorted by name. With one loss and one join in a change, the count stays, so the joiner can take the lost machine's rank, and nothing else moves.
Moving the last rank into the gap of a plain loss would keep most pairs too, but not the slices or the strides, which follow the count. It was not built.

Counted with the real placement, routes and slices of the weekly layout, 64 machines in pairs; means over eight survivors in each of eight changes. A machine has 30 outgoing links.

| Change | New links | Another partner | New part of the slice |
|---|---|---|---|
| Loss | 10.1 | 73% | 47% |
| Join | 9.3 | 67% | 40% |
| Both at once, sorted by name | 5.2 | 36% | 22% |
| Both at once, in the lost rank | 0.6 | 2% | 0 |

No more than two of the 4,611 chunks moved between survivors. A new leader reads the order from the running plan, or it could not adopt the generation.

`benchmarks.failure_cost recurring` ran 32 machines on eight cores of a busy host: the `5m` workload, synthetic records, steps of 0.45 s, and five crashes 12 s apart. Three alternating runs:

| Code | Stops for the last three crashes and their joins, less a median step each, s |
|---|---|
| Before | 2.7, 2.6, 4.1 |
| Held joins | 2.2, 2.3, 2.3 |
| And the lost rank | 2.2, 1.8, 2.4 |

The rank shows no clear gain there, where no pages are fetched and a new link is cheap.

## What is exposed

| | Before | Now |
|---|---|---|
| A lost machine's chunks have two holders in memory, and two copies in new saves | For 21 s of every 30 | Always, while crashes recur. After the last crash for two intervals, at most 90 s |
| The next crash leaves a chunk with one holder | If it comes within those 21 s, and hits one of 4 neighbours among 63 | For 4 of 63 crashes. The joiner's copy becomes the second before the step is repeated, and that generation saves at once |
| A chunk is lost from memory | Two of its other holders fail together within 21 s | The same, at any time |
| The third copy of a new archive is made | At once | Up to 18 s later, after a paced round |

A lost chunk costs the recomputation from the spare save. `tests/simulation/test_recurring_crashes.py` destroys the other two holders, disks included, during the wait for a return and during a hold.
One timeout apart, no saved step is lost. Together, at most 12 timeouts of training are.

## Pacing the spare save

The first idea was 12 MB/s, or 40 s for a stable machine. With saves 30 s apart, the newest complete one would be 75 s old, and the target is a minute.
A fixed 18 s failed too: the simulator found an age of 12.8 timeouts, because the interval shortens only after it has seen slow copies.
So the pacing ends 18 s after the save's publication, or 56 s after that of the previous spare save if that is earlier, which is the bound that held before. For the weekly job that is 27 MB/s instead of 50 to 84. Its typical age grows by about 10 s.

Only a round that has nothing but the spare save, with every chunk on two disks and 128 chunks for some machine, is paced. A notice, a second loss, the job's end or a new leader ends the pacing.

Two things were found on the way:

- A due spare save ended the [wait for a lost machine](patch-and-switch.md#on-64-real-machines) for all checkpoints, so about two crashes in five copied that machine's share of every archive. Now only the spare save is copied then.
- On 499 machines, the finished job waited 24 s for the copies of a spare save that its last save had replaced. Such a round is now cancelled.

One host has no links to fill, so none of these gains is measured there.

## On 64 real machines

[The week's third run](whole-week.md) had all of the above, on other machines with steps of 1.1 to 2.5 s. From the second crash on, each crash caused one stop. The four stops with steps of 1.1 to 1.7 s took 3.5 to 4.4 s, first step included; two with steps over 2 s took 6.2 and 6.4 s.
The former are 14% of the time, against 29% on the earlier machines; less the useful step it is 9%. The target of two steps is missed: it took three. Spare saves were paced over 12 to 18 s, but no run isolates that gain.

A survivor's trace shows that all now wait for the joiner, in ms after the plan, in two changes:

| Phase | The survivor's part ends | The phase ends |
|---|---|---|
| Executor, links and the first comparison | 192, 242 | 897, 775 |
| Repair of dense weights | It needed none, 1,087 | 1,999, 1,865 |
| Choice of records and their rows | 2,015, 1,887 | 2,611, 2,457 |

So my guess that repairing the survivors mattered was wrong: the phase was as long without it. No joiner was traced. With synthetic records on one host a joiner is not slower than the others, and when its last round took 1.5 s, its repair was short.
I infer that its first fetch of pages competes with the repair for the GIL. That fetch opens 62 TLS connections, and creates two S3 clients for the lost machine's shards, which alone took 0.34 s of processor time on a faster host.

Two changes followed, and neither ran on real machines:

| Change | Gain |
|---|---|
| The joiner creates those clients and connections in its probation | A test counts none in its first fetch. At most the 1.2 s by which repair and choice were late |
| Its last round of the prefetch runs beside its executor and links | By those phases, about 0.3 s |

## Eight machines on one host

Nothing is held there, because a switch costs less than the absent machine. Single runs on eight cores of a busy host, with steps of 0.04 s and right ledgers:

| Faults | Share of the time in training | Target | Longest stop |
|---|---|---|---|
| A crash every 5 s | 0.929 | 0.96 | 0.32 s |
| A planned replacement every 5 s | 0.910 | 0.95 | 0.20 s |
| A pause | 0.946 | 0.95 | 0.63 s |
| Dropped packets | 0.947 | 0.95 | 0.55 s |
| The leader and a worker are killed | 0.955 | 0.9 | 0.90 s |

The first two have [the same limit as before](patch-and-switch.md#the-limit-of-the-small-models-targets). The pause's stops are 0.026 of the time; the other 0.028 are slow steps, and no run without faults shows how many of those the host causes.

## Not built

| Idea | Why not |
|---|---|
| Keep the dense weights of the last step, so that survivors need no repair | Copying 20 MB in each step costs an estimated 0.15 s in 30 s, and the joiner's repair takes longer anyway |
| Let survivors choose their records before `check` | The joiner cannot, since its pilot comes with the repair, and all wait for it |
| Send the joiner its partner's pages, or its dense weights during the hold | Untried. They would shorten what is left of the joiner's path |
| Keep a preparation's copies when a loss interrupts it | It matters if crashes are less than 20 s apart. Two machines are then absent instead of one |
