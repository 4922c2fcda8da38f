# 1,000 machines as processes of one host

## Problem

Nothing near 1,000 machines had run since 38c67b3, where cutting off 100 stopped publication for 76 s. Suspicion, attempts, pairs and the preemptible voters all came later, and had been run at that size only in the simulator.

## The harness

`benchmarks.many_machine_faults` runs the launcher of `train` with TLS and version 3. The failure timeout T is 5 s, as on real machines; `train` would choose 10 s for so many workers on 32 cores. The model has small layers,
and about as many chunks as the 5M model. A machine takes about 45 MB, because all are forked from one process.

| How to cut a machine off | Verdict |
|---|---|
| SIGSTOP | Its kernel still acknowledges packets and accepts connections. |
| A network namespace and a `worker` command for each | Nothing is shared with a parent, so each pays for its own imports. Not tried at this size. |
| Firewall rules by port | New outgoing connections escape them. |
| **A group ID for each machine, which nftables matches, and rules for its listener** | Chosen. It is 25 lines around the real launcher. |

The first version took its start time before it had listed the sockets, which takes seconds among 1,000 processes. So its 24.3 s for the cut is too high, and is left out below.
It also waited for all machines to return after each fault, which takes up to 90 s because joins are postponed.

## Results

Three runs on 32 cores, beside other jobs. The workers got 10 to 22 cores, and a step took 0.7 to 1.9 s. All 566 ledger entries equal those of one worker, as do the 452 statuses that the last two runs recorded.
Times are seconds from the fault. Saves were 30 s apart, so a publication follows a fault at once only if the change starts with a save.

| Fault | Generation ended | Training resumed | Next publication | Generations | Cores |
|---|---|---|---|---|---|
| 100 cut off for 30 s | 5.1 | 15.1 | 17.2 | 1 | 20 |
| The same | 9.0 | 23.2 | 24.0 | 1 | 10 |
| The same, soon after a restart of all | 10 | 26.9 | 26.1 | 1 | 15 |
| One cut off | 4.5 | 10.0 | 31.7 | 1 | 22 |
| One killed, while 100 waited to join | 1 | 15.2 | 60.6 | 1 | 19 |
| All killed | | 69.2 | | 2 | 13 |
| The coordinator killed | Training went on | | 69.1 | 1 | 20 |
| All processes stopped for 12 s | No suspicion | | 33.1 | 0 | 13 |
| 32 busy loops for 30 s | No suspicion | | 19.8 | A due join | 17 |

**The target of 15 s is missed on this host**, for two reasons that both come from 50 to 100 machines on a core:

- A change that shifts all ranks cost 290 processor seconds, or 0.3 s for each machine. Building the executor is 13 ms of that when it runs alone. A worker dials 23 peers, and both ends of a handshake took 7.6 ms
  under that load, which is 175 ms. A change that kept its links took 5.4 s instead of 10 to 14. Real machines do this work in parallel.
- The suspicion timeout is three times the longest recent delay of an answer, and answers were over a second late. That same rule kept the stall and the busy loops from suspecting anybody.

Keeping more links when a tenth is lost would need strides that do not follow the ranks. It would gain 0.2 s on real machines, and was not built.

## The leader's work

`python -m tests.simulation.change_costs 200 1000 10000` was repeated on this code. Messages for each machine stay level, and the leader's processor time is at most linear from 200 to 1,000. From there, that of a silent tenth grows 18 times for 10 times the machines.

| Machines | Crash: messages a machine, the leader's ms | Join | A tenth silent | Its stop, simulated s |
|---|---|---|---|---|
| 200 | 5.9, 30 | 5.0, 29 | 8.5, 58 | 1.1 |
| 1,000 | 5.2, 99 | 2.4, 82 | 8.2, 225 | 1.6 |
| 10,000 | 3.0, 921 | 2.2, 815 | 9.8, 4,017 | 12.8 |

## Overload

No run fell into a cycle, and no healthy machine was suspected. Among 1,000 machines, starved processes were left out twice, each time with one further change:

- After all machines were killed, 13 were quarantined for 10 s as "its training thread is blocked". The rule is less than 1% of a core for 2T, and 1,000 starting workers shared 13 cores.
  Counting the time in the run queue as work would avoid it. But then a thread that polls a lock on a busy host would look healthy, so the rule stays.
  A thread at idle priority beside a busy one reproduces it: it was runnable in all six samples, got 0.3% of a core, and counted as blocked for all 12 s. One such machine among healthy ones also should be left out. It was [fixed later](bugs/new-starved-processes.md).
- A restarted machine was lost during its probation, while all others opened their next links.

## The restarted coordinator

It found its quorum only after 61 s, although training went on. The coordinator of `train` waits up to 12T for every one of its machines, and that timeout expired; `coordinator` has no such list.
The status was then `paused` for 0.5 s and named all voters as missing, until their promises arrived.

The first guess was that the machine lost in its probation was missing. But 250 machines on 4 cores' worth of time showed the same 61 s without any other fault. Two further restarts at that size took 4 and 8 s.
A fourth was inspected while it lasted: 22 machines stayed the only connected ones for 40 s, the accept queue held 289 connections, and 119 connections had already been given up by their workers. The coordinator got 8% of a core, in spite of the workers' lower priority.

So this is the collapse of [voters.md](voters.md) again: an attempt that gives up in the queue still costs a handshake. The connect timeout allows 10 ms for each worker, and a coordinator this starved needs several times that.
It was [fixed later](bugs/new-starved-processes.md). It delays publication only, and was seen only with more than 40 machines on a core.

Two fixes were tried on the workers' real dialer, against a server with the coordinator's TLS context and accept batch that sleeps in each handshake. These are the seconds until all 100 workers were connected, with T = 1 s, in three runs on a busy host:

| Change | Handshake of 20 ms | 60 ms | 120 ms |
|---|---|---|---|
| None | 12.9, 9.7, 13.0 | At most 12 workers in 40 s | At most 3 |
| `accept` skips connections that the peer has closed | 10.0, 11.6, 9.2 | At most 2 | None |
| The 10 ms for each worker double with the rest of the timeout | 8.6, 8.1, 8.4 | 33.6, 34.0, 32.7 | At most 8 |
| Both | 7.6, 8.7, 8.7 | 21.6, 21.2, 21.3 | At most 21 |

We had expected the first to suffice. But the queue is served in order, so the oldest open connection is the one about to expire, and it does so during its handshake.
The second works, but was not adopted. At 1,000 workers, an attempt would last up to 120 s instead of 30, also during a partition, and the kernel's backoff of SYN packets would then delay the return of real machines by up to a minute (computed).
Untried: doubling only while the kernel completes the TCP connection, and serving the newest connection first.

## 250 machines on four cores

This run had the same faults at a still higher load, with steps of 2 to 6 s. Its 58 ledger entries equal those of one worker, and 24 busy loops caused no suspicion. Cutting off 25 machines stopped publication for 49 s, in one generation.
In a second such run, the first generation ended on a silent link, and one healthy machine was quarantined.

## On an idle host

The same harness ran with `--faults cut:100 kill:1 coordinator:1` on 32 otherwise idle cores, three times for each of two commits, in turn.
A step took 0.55 to 0.72 s. In all six runs, the ledger and every status equal those of one worker, and each fault took one generation.

| Seconds until the next publication | 56cd001d | dce6bdc7 |
|---|---|---|
| 100 cut off | 18.3, 20.8, 18.9 | 14.6, 17.7, 12.2 |
| One killed, while 100 waited to join | 24.9, 25.9, 22.0 | 13.5, 12.1, 12.1 |
| The coordinator killed | 59.5, 58.1, 37.5 | 55.0, 39.3, 38.9 |

The coordinator's restart is still the longest wait, with 31 machines on each core.
