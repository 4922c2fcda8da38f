# Patching after a loss, and switching between two steps

## Problem

Every loss, leave and join ran the whole start of a generation: placement, executor, links, chunk moves and a save. A leave did so twice.

Two models were traced, each on eight one-core machines of one busy host. The small one has 1.6M parameters. The large one has the weekly job's hidden layers, and 110 MB of state on each machine, as the weekly job has on 64.
The 300M model itself was not run. Each figure is the time after the generation's end at which the slowest worker had finished a phase, in ms:

| Change | Plan | Executor and links | Chunks | Check | First step | A usual step takes |
|---|---|---|---|---|---|---|
| Small, crash | 5 | 35 | 44 | 52 | 156 | 46 |
| Small, join | 5 | 31 | 39 | 47 | 117 | 46 |
| Large, crash | 9 | 44 | 84 | 135 | 967 | 465 |
| Large, rebuilt replicas | 15 | 56 | 108 | 123 | 580 | 465 |
| Large, join | 17 | 77 | 245 | 302 | 1,159 | 465 |

The guess was that executors and chunks dominate. It was the save at the start: 370 ms of the large crash.

## Options

| Option | Verdict |
|---|---|
| Attempts inside one executor, with routes patched in place | It would save the executor and the links, 20 to 35 ms. But every flow would have to reset in mid-step, beside the path that restores from disks anyway. Not built. |
| **An attempt is a new executor, and the survivors keep their chunks** | Chosen. The existing survey decides the step, and the existing header field is the fence. |
| Save right after the repeated step instead of before it | With two holders it writes two copies, which the survivors' disks already have. Saves keep their schedule instead. |
| Rebuild replicas at once | A machine that restarts then causes a third change. Waiting one failure timeout merges the rebuild with its return, and leaves two replicas for that much longer. A quarantined machine cannot return so soon, and keeps the earlier rule. |
| Switch without the leader | It would save the survey, 6 to 9 ms among eight. But a joiner needs the step and its entry from somebody, and there would be two ways to choose them. Not built. |
| **Build the executor and links ahead, under a reserved attempt number** | Chosen. It is only a cache: if anything differs at the start, the leader takes a new number. |

`tests/model_check/attempt_model.py` was written first, and calls the product's rule for pending updates. It covers results that reach only some workers, the loss of rank 0 and false suspicions.
It finds a violation if old frames are accepted, if pending updates are dropped, or if one of another attempt is committed.

## Each change alone

From the generation's end to the end of the next first step, in ms. Each cell has the changes of one run, on eight cores of a busy host. Steps took 36 to 39 ms and 220 to 233 ms.

| Code | Small, crash | Small, join | Large, crash | Large, join |
|---|---|---|---|---|
| Before | 146, 137, 148 | 145, 163, 134 | 548, 638; then 441, 511 for the replicas | 803, 789 |
| No moves after a loss, and no save at a start | 95, 92, 80 | 137, 150, 145 | 351, 372 | 583, 561 |
| Executor and links built ahead | 90, 118, 92 | 136, 119, 104 | 357, 364 | 510, 456 |
| The first records read beside the set-up | 78, 100, 106 | 152, 138, 100 | | |

The last shows no gain on one core with synthetic records. It is meant for pages that come from peers after the slices shift, which was not measured. It does not apply with forward sampling, whose reading needs the pilot's weights.

A switch also waited for the next step's forward pass, and discarded it. The workers now finish that step, and start no further one. In the large model the time to the plan fell from 38 to 86 ms to 6 to 11 ms, and the whole
switch from 2.0 to 2.4 steps to 1.7 to 2.3.

A leave needs one switch instead of two if other holders can serve its chunks: 16 replacements took 32 changes instead of 48.

The plan's tree gave its first inner node 32 children before the second got one. Among 64 workers, rank 0 served 32 TLS handshakes before its first step. Each level now shares the next evenly. This was not timed.

## Result, and what limits it

Eight machines on 10 or 12 cores of an otherwise idle host, the small model, three alternating runs. The step itself went from 90 to 57 ms between the two sides, for other reasons.

| Faults | Share of time in training before | After | Target |
|---|---|---|---|
| A crash and a restart every 5 s | 0.912, 0.924, 0.927 | 0.915, 0.930, 0.929 | 0.96 |
| A planned replacement every 5 s | 0.874, 0.887, 0.890 | 0.907, 0.915, 0.918 | 0.95 |

**Both targets are missed.** A crash took a median of 0.18 to 0.20 s, and a switch 0.14 to 0.18 s, against 0.20 to 0.24 and 0.16 to 0.22 s before.

- A stop is measured to the end of the first step, so it includes one useful step. Two of those in 5 s are 0.023 of the share. Logging `training_resumed` at that step's start would have raised the figure without making anything faster, and was not done.
- The first step takes about 1.7 usual ones. It also reads two further steps and runs the next one forward, which one core cannot overlap.
- A killed process closes its sockets only after 30 ms.
- The set-up is 30 to 50 ms of Python and round trips, almost independent of the model. That is a whole step of the small model, and a fifth of a step of the large one. A join of the large one takes 140 ms, mostly to load and hash the joiner's chunks on one core.

The leader's processor time during a stop, in the simulator (`python -m tests.simulation.change_costs`, single runs on a busy host). It sends and receives 2 to 6 messages and about 1 KB for each machine.

| Machines | Crash before, after | Join before, after |
|---|---|---|
| 200 | 37, 25 ms | 25, 24 ms |
| 1,000 | 118, 78 ms | 48, 73 ms |
| 10,000 | 1,313, 782 ms | 1,230, 797 ms |

## With a dataset in an object store

All figures above had synthetic records. With a real dataset, the pages of the shifted slices were most of a change. A trace showed four causes:

| Cause | Change |
|---|---|
| A miss fetched one step, and the next step then waited while a whole window of up to 64 steps was widened | A miss starts again with a window of three steps, since a step ends only once two more are read |
| With forward sampling, reading waited for the pilot's weights | The pages are requested beside the set-up |
| Pages that a joiner lacked made every worker ask every machine for its shards | The previous owner is asked first |
| The new second copies of shards were made at once | They wait |

Four machines of two threads on eight reserved cores of a busy host, 36M parameters, batch 16,384, TLS, steps of 0.20 to 0.32 s; three alternating runs with two crashes each. The four changes were not timed alone.

| From the generation's end to the end of the next first step, s | Before | After |
|---|---|---|
| Crash | 3.06, 3.11, 2.20, 3.24, 1.85, 2.66 | 0.96, 1.58, 0.70, 1.00, 0.71, 1.18 |
| Join | 1.85, 1.33, 1.58, 1.93, 1.66, 1.58 | 1.06, 1.39, 1.16, 1.07, 1.14, 0.99 |

## On 64 real machines

The weekly job at batch 2,097,152, from an object store, with a crash every 30 s, before those changes. The event `training_resumed` has the phases.
A crash stopped training for 6 to 11 s, and a join for 4 to 5 s. Rank 0 waited 1.5 to 6.5 s for pages, and the first step took 2 to 4.5 s, mostly for the next steps' pages. The executor and the links took 0.2 to 0.6 s after a crash.

The check took 0.6 to 2.5 s, but it is a barrier, and so shows the slowest worker. In a joiner's trace, it was 0.37 s for the last changes of its chunks, then three collectives of 56, 51 and 356 ms. The last one moves 10 MB of compute weights.

A restarted machine connected after 10 to 14 s. By then, its replicas were being prefetched elsewhere, which was cancelled, and 11 to 29 machines were copying its checkpoints.
Both now wait for 1 s for each 4 MB of a machine's share, and for at most 4T. That is 20 s for the weekly job, and changes nothing for small models. The price is two replicas instead of three for that long.
A second loss or a new spare save ends the wait for the disks, so the bound on recomputation holds. The simulator shows that no copy is made; the gain in time was not measured.
Its first version still made them: between a machine's `Hello` and its promise, it is neither lost nor listed.

## The limit of the small model's targets

A share of 0.96 leaves 200 ms in 5 s for a crash and a join. The two first steps take 2 x 97 ms by themselves, and a killed process keeps its sockets for 30 ms. So no set-up, however fast, reaches it with steps of 57 ms.
Planned replacements have 250 ms, which would need a set-up of 28 ms instead of about 60. Moving the next step's forward pass out of the first step would raise both figures, and make nothing faster.

## Not tried

- Loading and hashing a joiner's prefetched chunks before the switch.
- Fetching the pages of the shifted slices before a switch, or choosing slices that shift less.
- Keeping a preparation's copies when a loss interrupts it.
- Keeping the holders in a new leader's first generation.
- Sending a joiner its compute weights beside its chunks, for at most 0.25 s.
- A prepared join waits for a save, and so for up to T if a voter is silent.

## The resulting rules

Saves keep their schedule across both kinds of change. A generation starts with a save only if it moves chunks that were not prepared,
if it starts at an archive, the last step or a recomputed step, or if the generation before it finished no step or did not publish such a save.

### Lost replicas

The machines that held a lost machine's chunks with it go on alone, and share its work as an owner. It may return with its disk, so the replicas are rebuilt only after T, or with an earlier switch.
A large share waits 1 s for each 4 MB, up to 4T, and so do its copies on disks, unless a second machine is lost or a spare save is due. Then:

1. The generation trains with the remaining holders, at least two for each chunk. A save still needs
   every chunk on two disks.
2. The new holders *prefetch*: they copy their embedding chunks from the holders' memory, then repeatedly the
   rows that have changed since. A holder finds those by a hash of each 64 bytes, so a step does no extra work.
3. When the rounds stop shrinking, the generation ends. The last round runs while no step does, and each
   chunk must then match its holder's checksum; otherwise it is fetched whole. Dense chunks change completely in every step, so they move only then.

If the lost machine comes back first, it takes its chunks back, and no other machine copies anything.

Chunks move before the first step only if one would be left in a single failure domain, after a quarantine, and in a new leader's first generation.
Then all dense chunks move at once. So do all embedding chunks, if no machine must send or receive more than 4 MB for each second of T; otherwise only those that lack a second holder.

### Prepared changes

A *preparation* runs between the events `preparation_started` and `preparation_finished`. One runs at a time, and covers all joiners,
leaving machines and lost replicas that are known when it starts.

1. Joiners pass their probation, and all workers prefetch the chunks that they will gain.
2. All workers create the next executor and open its links. So a worker has up to two sets of connections. This phase is left out while a link is rerouted, or if a joiner has failed.
3. Once no save is unpublished, the workers finish the step in flight, and switch.

A leaving machine is left out in that switch if each of its chunks has two holders that stay. Otherwise it serves its chunks through one switch, and is left out in a second.
A loss cancels an unfinished preparation, and the next generation starts another.

### Postponed joins

Admitting a machine takes a generation change, which stops all other machines, and in a large cluster one more machine adds little throughput.
Where failures are frequent, the next one will soon cause a change anyway, and the joiner can enter with that one. So a join is *postponed* if all of these hold:

- The last failure was less than 18T ago, and less than 90 s.
- The joiners would need 12T or more to make up for the time of a generation change. For example, a change of 1.5 s costs 40 workers 60 s of work, and one joiner needs 60 s, or 12T, to do that.
  Workers that connect during the preparation of a join that is not postponed are counted together with its joiners.
- No lost replica waits to be rebuilt, and the voters do not need the joiners for a quorum.

Postponed joiners pass their probation without prefetching. If no failure comes, they are prepared as usual once a condition no longer holds.
