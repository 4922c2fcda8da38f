# Suspecting quickly, and blaming slowly

## Problem

A paused or silently lost machine stopped every step for the failure timeout, 5 s. With one such fault in 30 s, eight machines trained for 82 to 83% of the time, and for 78 to 79% if
packets were dropped: the returning machine then waited another second on its dead connections.

A shorter `--failure-timeout` is no answer, because it also replaces voters, copies replicas and quarantines. Leaving a worker out of the steps needs none of that, and cannot change a hash.

## Detection

| Option | Verdict |
|---|---|
| Faster heartbeats | The leader takes at most 333 a second, which is one in 3 s among 1,000 workers. A broken control connection would also stop healthy steps. Not built. |
| A short timeout on each link | About 300 pings a second for each worker, and one silent link does not say which end is at fault. Not built. |
| The neighbours patch their routes themselves | They must agree on the members and on the last step, which is what the leader's survey does in 5 to 10 ms among eight. Not built. |
| **A stalled step makes the leader ping all members** | Chosen. It needs two independent signs, and sends nothing while steps are on time. |

The timeout runs from the last answer, not from the ping, and only while the leader runs. So a backlog at the leader suspects nobody. Only a minority can be suspected.
Only the start from memory does without suspects: any restore from disks waits for them, or for the failure timeout.

## The timeout

A suspicion that was needless costs two changes of generation, and the suspect copies its chunks again. The difficulty is that one pause of 3 s looks like one stall of an overloaded host. Only their frequency differs.

| Rule | Result |
|---|---|
| Three times the longest recent delay, a suspect's included | By calculation, one pause of 3 s switches suspicion off for about a minute. |
| At least the duration of a change, as in ski rental | By calculation, too slow for the 1.5 s target on the weekly model. |
| Short delays count with a half-life of 60 s. A suspect's answer doubles the timeout, with a half-life of 10 s | Simulated stalls of up to 3 s, in all processes in turn: five suspicions before it settled. |
| **The same with a factor of 2.5** | At most four in the first 30 s and none in the next 90 s, for stalls of up to 0.6, 1.5 and 3 s. Pauses of 3 s that are 15 s apart are each left out within 0.8 s. |

The floor of 0.3 s is absolute, so that one TCP retransmission is below it and a short failure timeout does not make a busy host suspect more.

A machine that had just timed out used to get a shorter failure timeout. That rule is gone. A suspect that is later lost is blamed as before, since saves wait for its vote.

## Measured

Eight machines on ten cores of an otherwise idle host, 1.6M parameters, batch 65,536, one fault of 15 s in 30 s; three alternating runs. The new side also has a faster step, and [patch-and-switch.md](patch-and-switch.md).

| Fault | Detection before | After | Longest stop before | After | Share of time in training before | After |
|---|---|---|---|---|---|---|
| SIGSTOP | 5.0 s | 0.41 to 0.43 s | 5.2 s | 0.58 to 0.61 s | 0.828, 0.824, 0.826 | 0.967, 0.967, 0.968 |
| Dropped packets | 5.0 s | 0.40 to 0.42 s | 5.3 s | 0.63 to 0.69 s | 0.786, 0.784, 0.786 | 0.955, 0.953, 0.953 |

A tenth of the machines goes silent, in simulated seconds (`python -m tests.simulation.change_costs`). Workers take no time there, so these are timeouts and round trips only.

| Machines | Before | After | The leader's processor time before, after |
|---|---|---|---|
| 200 | 5.4 | 1.1 | 221, 48 ms |
| 1,000 | 10.4 | 1.6 | 549, 170 ms |
| 10,000 | 100 | 12.8 | 12.3, 3.8 s |

With real processes, 16 machines shared two cores of a host with a load average of 77 to 97 for 90 s. Nobody was suspected.

## What went wrong

The leader stops waiting for ledger entries from a worker that becomes a suspect. The same test also told it that no entries were missing. So a generation that needed the suspect started without them,
and the next recovery waited indefinitely for an answer that had already come. One of the simulator's random histories showed it. A request now reports whether entries are missing, whoever has them.

Reports of stalls during the very first generation only added noise, since loading the state stalls every worker. A worker now reports only once it has trained.

## Not done

- A suspect that returns drops its memory and prefetches everything, although most of its rows are still current.
- At an archive step, training waits for a publication, and so until a silent voter is replaced.

## The resulting rule

1. Up to eight workers report a step that is longer than the recent ones and has made no progress for 0.1 s. The leader notices a stalled survey itself.
2. The leader pings all members, at most once in 3 ms for each.
3. If only a minority has not answered when the *suspicion timeout* has passed since the last answer, those workers are *suspects*. The event is `suspected`; its `silence_s` is how long training has waited for them.
4. The step is repeated without them, if the others are enough to train and have every chunk. Otherwise nothing changes until T.

The suspicion timeout is the largest of these. Time in which the leader did not run does not count.

| Term | Half-life |
|---|---|
| 0.3 s | |
| 3 times the longest delay of an answer. A suspect's delay counts only if waiting would have cost less than leaving it out. | 12T |
| 2.5 times the timeout at which a suspect last answered | 2T |
