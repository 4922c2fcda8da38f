# Waiting for workers after a partition or a leader change

Two observations from the third run on real machines (fault-testing.md; failure timeout T = 3 s).

## A restart from disk discarded unsaved steps

The leader was cut off from all machines for 4 s, while the ring trained on. It started the next generation with 21
workers from the saved step, and the others joined 0.6 s later.

**Cause.** A worker's connection attempt lasts up to 0.4T, so after a heal the workers return up to 0.43T apart. The
leader waited only for 0.1T without a change. A disk belongs to a machine and memory to a worker, so the early workers
had every chunk of the saved step on disk, but not every chunk of the newer step in memory. After a partition of more
than 12T there was no wait at all, because the limit on waiting runs from the end of the generation.

The simulator reproduces both when the holders of one chunk return 0.4T after the others: the ring resumed at step 2
instead of 21 (a partition of 1.5T) and of 25 (24T). A first scenario, which delayed the second worker of each machine,
passed without any fix, because the first workers happened to hold every chunk. Random histories had not reported it,
because losing unsaved steps breaks no promise.

| Option | Result |
|---|---|
| Wait 0.5T before every generation with fewer workers | Not built. Every lost machine would cost 0.4T more, 2 s by default, and long partitions would still lose their steps. |
| Wait 2T, as for a missing chunk of the saved step | Not built. Unsaved steps can be recomputed, and after a real loss the wait gains nothing. |
| **Wait 0.5T without a change, at most 2T, only if the start would discard a later step in memory** | Resumes at the step in memory in both cases. One failure never leaves a step incomplete, so it costs no more than before. |

With a single coordinator URL the connect timeout doubles up to 4T, and TCP's own retries of a connection are then
what spreads the workers. After a long partition that can exceed 0.5T, and the unsaved steps are recomputed.

## Three of eight new leaders restarted the ring

The guess was a race in adoption. The event logs show none: each time, the workers had changed during the election.

| Workers of the running generation | Workers of the next one | Change |
|---|---|---|
| 30 | 32 | A machine returned |
| 30 | 32 | A machine returned |
| 30 | 28 | A machine was absent until 4 s later, and the generation had not published a save |

A changed membership needs a new generation under any leader, and all three started from memory. In the simulator, a
killed leader's successor adopted the generation in 200 of 200 histories with unchanged workers, in 4 of 200 with a
joining machine, and in none with a lost worker. Nothing was changed.

With a paused leader the simulator adopts in only 8 of 137 histories, but that is its own worker: it picks a random
leader, the paused one included, and waits T for it, where the real one tries the URLs in turn for 0.4T each.
Real processes (three coordinators, three etcd members and four workers on four shared cores) restarted no ring in 15 leader changes
(`python -m benchmarks.failure_cost SCENARIO --workers 4 --machines 4 --batch-size 256 --trials 5`):

| Scenario | Median until a later step is published | Worst | Ring restarts |
|---|---|---|---|
| `leader` | 4.24 s | 4.60 s | 0 |
| `leader-pause` | 4.85 s | 5.27 s | 0 |
| `leader-and-etcd` | 4.70 s | 6.42 s | 0 |

## The end of a job

On 64 machines, some `worker --exit-when-done` kept retrying after `coordinator --exit-when-done` had exited. The leader sent `Done` only to
the workers in its roster, and the process exited at the next tick. So a worker missed it if it had been dropped for late heartbeats, was
reconnecting, or had not connected yet. Which of these happened on those machines is not known.

Flushing the sockets helps none of them. A worker that gives up after some time would also give up during a coordinator's outage.
So workers answer with `DoneReceived`, and the coordinator keeps serving until each worker that it heard in the last 6T has answered
and no machine has joined for 0.5T, for at most 6T. A machine that was lost just before the end delays the exit by that much. One that first
connects later than that still waits, as it would for a coordinator that has not started. `train` terminates its workers, and does not wait.
