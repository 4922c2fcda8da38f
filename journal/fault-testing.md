# Checking the promises from outside

## Problem

Unit tests and the simulator share their authors' assumptions, and neither has sockets, processes or
a file system. The promises need a check that sees only what a user sees, was written without the
product's code, and demonstrably can fail. `docs/internals/fault-testing.md` describes the result.

## Decisions

**Real-time order instead of a linearizability search.** The head is a counter that only grows, and
readers never write. A history is then linearizable exactly if no read returns less than one that ended
before it began, which is a sort. An empty ledger response counts as "head below `from_step`". A test
compares the sweep with all pairs.

**Ledger responses are recorded as a hash.** Count, SHA-256 and last entry suffice to compare every byte
with the reference. 75,527 reads take 2.4 MB compressed.

**Jobs have 1,000,000 steps, and the reference comes afterwards.** With a short job, a fast host
finishes before the fault and the test passes without testing. Scenarios wait for events (three new
saves with a given worker count) and never assert a duration. The reference is trained from step 0 up
to the next power of two and shared; it is never resumed, because resuming is under test.

**Power loss is real.** Options:

| Option | Verdict |
|---|---|
| SIGKILL | Keeps the page cache, so a missing fsync is invisible. |
| Trace `os.fsync` and truncate the rest | Not built: a model of a file system, by the same people, that cannot see SQLite's or etcd's writes. |
| ext4 on a loop device, `EXT4_IOC_SHUTDOWN` without a log flush | Chosen. A synced file kept its 100 bytes and an unsynced one came back empty. It gives a real ENOSPC too. It needs root. |

ext4 commits all earlier renames with any fsync, so a missing *directory* fsync is mostly invisible here.

**Partitions drop packets in namespaces.** Workers connect to each other's advertised ports, so a TCP
proxy cannot tell who is calling, and it acknowledges data that a cut link would not. The namespaces have
no names, so they vanish with their processes even if pytest is killed.

**Disks are audited while machines are stopped.** A live audit races with the deletion of old
checkpoints, and would need tolerances that could hide a real loss.

**Failpoints are files, and off by default.** A test can arm one in a running process. Each hit then
costs three failed `open` calls, and anyone who can write to the directory can kill a worker, so they
need `EXACTRING_FAILPOINTS`. To select a ring hop, the victim is stopped at a step boundary before the
failpoint is armed; otherwise the skip count starts at a random hop.

## Planted bugs

A wrapper patches the product and then runs its command line. Each test requires exactly these verdicts.

| Bug | Reported as |
|---|---|
| Chunks published before fsync; the commit record likewise | `DURABLE_SAVES`, after a power loss |
| One copy only | `DURABLE_SAVES` |
| A step applied twice; a doubled segment | `SAME_HASHES`, `DURABLE_SAVES` |
| A stale head from the coordinator's own disk | `MONOTONIC_HEAD` |
| No deletion of old checkpoints | `BOUNDED_DISK` |
| `min_workers` ignored | `PAUSE_OR_REFUSE` |

The step applied twice and the doubled segment are planted before the product's checksums, and on all
holders alike. The product notices neither: only the comparison with another run does.

## Bugs found in the product

No run published a wrong hash or moved the head back.

| Finding | Cause |
|---|---|
| A run-time overflow never stopped the job | The rollback left the step's differences in the compute weights, so the check before the save failed, and the job restarted. |
| That restart repeated for ever | Each generation's first step reset the count of errors without progress. |
| A refused worker did not exit, and reconnected every 60 ms | On Python 3.11, `asyncio.wait_for` can swallow a cancellation. |
| A leader cut off from the machines, but not from etcd, kept its lease for ever | Resigning was not implemented. |
| After a power loss the event log was empty on all three coordinators | It was never synced. Found on real machines, by accident: no scenario read it. Now one does. |
| A finished job with every last chunk corrupt said `finished` again | After a failed fetch, the leader trusted a stale listing of the disks. |

## Wrong guesses in the tests

- A new leader with three of five machines was expected to resume. The read quorum is four of five, on
  purpose (`commit-protocol.md`). The scenario now requires a pause with five machines, and progress
  with five of seven.
- One fixed worker was expected to reach `ring.replicate`. With two workers a machine, it may hold no
  dense replica. That failpoint is now armed for the whole machine.
- A wiped etcd member does not start if a peer already answers, with `--initial-cluster-state` `new` or
  `existing`. It has to start first. The scenario asserts that etcd's revision really went back.
- Crashing "between steps 39,000 and 39,900" depended on the reader's delay. A failpoint now stops the
  worker at step 40,200.

## Real machines

16 machines with two workers each, three coordinators with etcd, mutual TLS throughout, a 2M model at
batch 2,048, failure timeout 3 s, and nine readers on a further machine. All were virtual machines on a
tunnelled network with a round trip of about 2 ms.

The faults were drawn at random, about one every four seconds: power loss that drops unsynced writes (on
workers and coordinators, some with a wiped disk), killed workers, paused machines and leaders, and full,
one-way and partial partitions. Two machines were destroyed. Then all machines lost power at once.

| Commit | Faults | Reads | Violations | Last published step, and resumed at | Longest time without a new saved step |
|---|---|---|---|---|---|
| `1efcccf` | 106 | 75,527 | 0 | 8,489 and 8,489 | 9.4 s |
| `5a720c1` | 110 | 53,772 | 0 | 4,340 and 4,340 | 7.7 s |
| `29c11cc` | 110 | 62,048 | 0 | 5,569 and 5,569 | 7.5 s |

In the first run, the restart script took a zombie for a live process, so up to six machines stayed down
for minutes and a few faults hit idle machines. In the second, the event logs have 138 generations: the
first, 136 from memory, and one from disk, after the outage. The disks were audited after the outage and at
the end, not after each fault.

The third run was made independently of the work on the product and on the checker, with the fault seeds of
the second. A drawn fault counts even if it hit a follower or a quarantined machine.

- Of eight leader changes before the outage, five logged `generation_adopted`. The other three started a
  generation from memory.
- Of 136 generations, one was the first, 133 started from memory and two from disk. One of those followed
  the outage. The other followed a 4 s partition of the leader from all machines: it started 0.6 s after the
  heal with 21 of 30 workers, from the saved step 5,151. The remaining live workers joined 0.6 s later. That is within
  promise 2, but discards the steps trained during the partition. The wait for
  reconnecting workers (T/10 without a change) ended before a holder of every chunk was back (reconnection.md).
- After the last power loss, one `events.jsonl` ended in zero bytes, where unsynced `saved` lines had been.
  The product drops an incomplete last line; a script that reads the file directly must do so too.

### After the rewrite of the data plane

An independent review repeated the check at `52a8e83`, after kernels got helper
threads and the direct exchange replaced the rings. The batch was 4,096. Two runs shared the three
coordinators' machines and etcd, because rings of up to three workers use other threads than larger ones:

- **Large:** eight machines with one worker of two threads, and eight with two workers of one thread.
- **Small:** two machines with one worker of two threads, and one holder-only machine.

| Run | Faults | Reads | Violations | Last step read, and resumed at | Longest time without a new saved step |
|---|---|---|---|---|---|
| Large | 115 | 74,030 | 0 | 7,956 and 7,964 | 9.0 s |
| Small | 24, and those of the coordinators | 77,648 | 0 | 14,698 and 14,698 | 9.9 s |

The large run had the fault seeds of the third run, two destroyed machines, and five more partitions of 4 s
between all coordinators and all its machines. The small run had kills, power losses, pauses and partitions.
One more kill found no process and is not counted. Then all machines lost power, and once more after a stop.

- The reference was one worker of one thread at the same commit. Its 24,161 entries equal, byte by byte,
  those of the released `c78124a`, so a bug that the new kernels have for every worker count is excluded too.
- The large run had 146 generations and the small one 38. In each, only the one after the outage started
  from disk: no partition of the leader discarded unsaved steps, as one had in the third run.
- No generation ended in a checksum error or an exception, and no worker logged an error.
- A coordinator logs a `ClientConnectionResetError` with a traceback if a worker has given up its
  connection before the handshake's response: once here, and in local scenarios with a paused coordinator.
- Not checked: the disks between faults, more than two threads or two workers a machine, a dataset on disk,
  a dense model large enough for several waves, and processors without AVX-512 VNNI.

## Review of the changed tests

These tests were changed after their first version, and were compared with it in the Git history. The first
seven, and the planted bugs, passed in one run at `29c11cc`.

| Test | Verdict |
|---|---|
| Leader with a minority of machines | **Weaker in liveness.** It required progress with three of five machines, and now requires a pause. The read quorum of four (`c53d9dd`) is older than the test, so the first expectation contradicted the design. Progress is now required with five of seven. The checks of the record are unchanged. |
| `ring.replicate` armed for a machine | As strict: the failpoint must still fire for all nine skip counts. The victim may be either worker. |
| Wiped etcd member started first | As strict: only the start order changed, and the revision must still go back. |
| Crash in the run of 40,500 steps | The same checks on every step. The crash moved from before step 40,000 to 40,200, so three workers train at most 500 steps instead of at least 600. The one-worker phase has a failure timeout of 60 s, because the failpoint pauses the worker. |
| Full disk, refilled every 50 ms | Stricter: the same assertions, and the fault now lasts. |
| Altered data | As strict: it waits for a `quarantined` event instead of a transient worker count. It does not check the event's machine or reason. |
| Simulator with a weakened quorum | As strict: it still needs a stale read within 1,000 seeds. It skips other failures of the weakened code only; the real code must pass those seeds. |
| Run-time overflow with `warmup_steps = 0` | The same job: the default had changed from 0 to 20. |

Two responses of the fault model have no test, and were tried once by hand at `29c11cc`. A retired data
directory is refused and left unchanged, also after a restart of the coordinator. Altered data on two machines
fails the job; the coordinator then exits with code 2 at once, so readers may never see `failed`.

### Tests changed with the data plane

Each change since `c78124a` was compared with the old test. Mutations were patched in from outside.

| Test | Verdict |
|---|---|
| No update before a holder-only worker enters the step | As strict: it fails without READY frames, and if only the dense tasks ignore them. It passed if only the embedding tasks ignored them, which the old version did not observe either. It now fails then too. |
| Planted: a step applied twice | As strict, but another bug: the step size doubles, and the moments are updated once. The test still requires exactly two broken promises, so a patch without effect fails it. Not mutated. |
| Planted: a doubled segment | The same verdicts. It doubles a whole chunk instead of its first 4,096 sums. Not mutated. |
| Partials and their checksums | Narrower: the function that did both is gone. That the checksum precedes the additions is now left to the tests of whole steps, which verify it in every step. |
| Links of 1,000 workers | **Weaker by design:** the default shape may have 24 outgoing links instead of 8. The shape `rings` keeps 8. |
| Routes with random holders | The same assertions. Ten of the 40 seeds moved from the default shape to `rings`. |
| Fuzzing of packed blocks | **Broken:** the module imported a removed function, so none of its tests ran. It now calls `add_packed`, for differences too. |
| Wait for reconnecting workers (new) | It fails if the leader never waits, and its counterpart fails if the leader waits for ever. |
| Placement, work split, handshake version, small buffers of `prepare`, the simulator's worker | As strict: only arguments, constants and a default changed. |

No fault scenario had workers of several threads. `test_threaded_workers.py` adds them. Its first version
had two wrong guesses, and was corrected before it was committed: three workers with three replicas never
reach `ring.gather`, and its larger model does not overflow within 1,000 steps.

The record cannot show an error that a recovery repairs, such as a wrong checksum followed by a correct
retry. The new scenarios therefore also read the event log. That check fails on the logs of the bit flip and
of the altered data, as it should.

### Tests changed with voters, striped rings and fetched rows

Each change since `2dec89c` was compared with the old test in an independent review.

| Test | Verdict |
|---|---|
| Weakened read quorum, scripted instead of random | **Weaker, restored.** With a read quorum of zero, none of the 1,000 random histories had a stale read any more, so the 3,000 passing ones said nothing about that rule. A new fault swaps half of the machines for the outdated half and rolls the store back. It exposes the weakened rule in 5 of 100 histories, and the real rule passes 200. |
| Simulator: publication compares `head_step` | **Weaker, restored.** Any record could shorten the ledger by naming a lost head. Now it may only if all previous voters are retired or have new disks. |
| Abort at every frame; no update before a holder-only worker enters | **Narrower, restored.** A fixture made all tests of a step fetch rows, so the delivery of differences, which small clusters use, had lost both. They now run with each delivery. |
| Bit flip in one holder | As strict. The old flip had no effect in 4% of the steps (`bit-flip-test.md`). Both new cases require the restart from disk, and the second keeps the smallest difference. |
| Planted: one copy only | As strict: the product now also counts copies, so the bug must disable that count too. The verdict is the same. That count alone is a new planted bug, which a power loss with two blocked disks exposes. |
| Planted: a doubled segment | As strict: the product's new checksums would catch it, so the bug turns them off. The checker must still report the same two promises. |
| `ring.replicate` for threaded workers | As strict: the same number of faults, and each must fire. One of the two victims is now whichever machine first receives a total. |
| A single cut link | Stricter: all six workers must train, and nobody may be quarantined. |
| Compute weights after three steps | Narrower by design: only the chunks that a worker still copies. The digests of each step cover the others. |
| Doubled segment, bad frames, random clusters, kills at each hop | Stricter: the same assertions, with factor frames and all three collectives. |
| Model check | Stricter: the old configurations keep their invariants, and there are 13 more, with 4 more weakened rules. |
| Fuzzing, packing, transport, the disk inspector | As strict: imports, renames, the listing's encoding and the tensors of version 2. |

### Tests changed with overlapped steps, zones and the quarantine policy

Each deletion and change since `38c67b3` was compared with the old test in an independent review.

| Test | Verdict |
|---|---|
| The next forward pass waits for a slow worker (deleted with the shared weights) | **Weaker, restored.** Overlapped steps have the same hazard within one worker, and no test delayed a worker's differences. `test_late_weights.py` does. Releasing each wave's units one wave early fails both of its overlapped cases, and also the eight existing ones. |
| A capped link | **Weaker, restored.** It killed the evicted machine, so nothing showed that one can return. It now returns with an empty directory. That it stays out while the cap lasts is gone by design, with the link probe; the doubling of its quarantine is asserted instead. |
| A machine that runs a tenth of the time | As strict: instead of a second probe's reason, it requires no generation until 2T after the quarantine's end, and still the return. |
| Eviction of a slow disk; the other tests of shared weights, shared memory and their routes | Deleted with their features. `test_voters.py` still blocks a disk, and the gather routes must still reach every computing worker. |
| `ring.share` replaced by `recovery.connect` | Narrower by design: the same number of faults, but before the weights are compared, not after. No worker writes another's weights any more. |
| A worker fails in each phase of a save, on rotating machines | As strict for the phases: each must still fire. One machine's six failures in a row are now a quarantine, which the simulator tests. |
| Doubled differences and changed fetched rows fail the next step, also on four workers | Later, and safe: both change only what the next step reads. The tests require the right digest from the earlier step, and an error on every worker in the one that has read them. |
| Two holders lost, with `--spare-copies 0` | As strict: the option keeps the case without any copy. |
| `BOUNDED_DISK` allows the record's spare saves | Wider by the two documented checkpoints, and only those that the record names. |
| The summary's table of reports | As strict: it checks each worker's flag and its assigned slice through the real pipeline. |
| A directory's reader names `until_step` | Required by the fix of stale directory reads; `test_directory_reader.py` has the new rule. |
| Simulator, model check | Stricter: zones, notices, deleted saves no longer count as copies, and the last checkpoint must exist. |
| `prepare`: a `Source:` footer, ISO weeks, the warning for an allowed column | They follow documented changes: the first two are now read, and other unreadable spellings took their place. |
| Fuzzing, planted bugs, scoring, object store | As strict: renames and moves. |

### Tests changed after failures in CI

Compared with the old tests at `8bd08fc`, in an independent review.

| Test | Verdict |
|---|---|
| Bit-flip injector: patches `RULES`, answers with one rename | The old one was wrong: it set a removed constant, and a crash between two renames lost the response. As strict: only the tolerance is patched, and the tests of exclusion run without the patch. |
| Weekly jobs with `--min-workers 6` | The old one was wrong: a finished job reports the machines of its last generation, so a count of 3 never came. The product does not hang. **Narrower, restored:** no job could finish before a machine had switched. A new test forces that order, exports, and trains the next job on all three. |
| Pauses in each phase of a step, on three clusters | As strict for the phases: the slices cover every failpoint, with the same checks. Six pauses of one machine are left to the `scale` variant. That one was not run, and times out (240 s) if the unpinned `ring.replicate` is the seventh pause of `machine-0` (400 s). |
| First fsyncs: `cluster.json` read without `exists` | The old harness had a race with the launcher's `unlink`; the product's reader has none. As strict: only `FileNotFoundError` is caught. |

## Commands as readers

The recorder read only HTTP. So it could not see that `status` on a restored directory returned an old step, and it knew nothing of exports, zones or
backups. A second reader now runs the commands, one at a time. Its reads enter the same real-time order as the others, and a bundle's chunks are hashed by the
checker's own parser. A resumed backup may legitimately move the head back, so the record is cut there, and the backup's step is the bound across the cut.

A command takes one to three seconds to start, so a scenario has only 20 to 30 of them beside 3,000 HTTP reads. Calling the product's reader in the
recorder's process would give more, but would skip the exit codes and the files.

One busy host, at `1389da7` and `851ceb7`, one run each:

| Scenario | Runs | Reads | Violations | Longest time without a new saved step |
|---|---|---|---|---|
| Three zones through every fault and a total loss, both versions | 2 | 6,102 | 0 | 7.0 s |
| Dataset and backup in a failing object store, both versions | 2 | 5,275 | 0 | 9.2 s |
| Overlapped forward pass: 3 workers of 4 threads, 10 faults | 1 | 4,677 | 0 | 3.4 s |
| 8 handovers each, interrupted by a crash, a pause or a partition; every archive exported | 2 | 7,230 | 0 | 7.8 s |
| Power loss during four switches of the job; a parallel replay with four kills | 2 | Not counted | 0 | |
| `test_many_machines.py`, both versions | 5 | 51,396 | 0 | 14.8 s |

Of 70 bit flips in the arrays of the overlapped job, 54 were harmless and 16 repaired.

Found, none of them a wrong answer:

- A handover was skipped after a partition of the leader. Two of the three voters had received SIGTERM. The leader saw too few other machines, which were
  still reconnecting, took that for a shutdown, and let the two exit. With their disks gone, the job paused until `retire`. The leader now waits until no
  machine has connected or been lost for T; before, only a new leader waited. One of four runs of the scenario showed it.
- `BOUNDED_DISK` failed once for a quarantined joiner. A machine outside the generation copies records, with their manifests, but gets no `Published`,
  so it never deleted one: a directory for each copied save, for as long as the quarantine lasts. A copy now deletes superseded manifests that have no chunks.
- A join was postponed for 18T, which is 540 s in the test of 512 workers with T = 30 s. It is now at most 90 s.
- `export` on the coordinator of a parallel replay failed with a bare 404. It now names the cause.
- When every copy of a chunk is lost, `export` waits only once the state is `recovering`. Before that, while the job is `paused` or a finished one
  waits 2T for its machines, it exits with code 1. This was left: a later `export` succeeds.

Wrong guesses in the new tests: a coordinator with an empty directory and the *same* job continues the machines' run, so a switch needs another job.
A `worker` that is still importing its modules dies of SIGTERM, with nothing to hand over. A replay of intervals runs on one machine by design.
An outage right after a cache was damaged stops the steps, as documented, so the scenario was changed to damage it only after the last outage.

An independent review found the first version wrong, because `docs/guides/object-store.md` promises only a wait for a page in no member's cache, and the
replacement **weaker**: it damaged one cache instead of two, and no outage followed, so nothing required training from a rebuilt cache. That is restored: both rounds
damage a cache, and each outage starts once all machines train and their shards equal the dataset's records, byte by byte.

### An independent repetition

One run of `test_mixed_faults.py` at `8bd08fc`, on a busy host: seven scenarios passed, none was skipped, and **both three-zone scenarios failed**. The job stayed
paused with a null `saved_step`. Their records, 12,636 and 7,630 reads, broke no promise.

The partition of zone a made its machines slow voters, which were left out for 12T = 36 s, although they had since reconnected, restarted and trained. The last
record on disk had six voters, in b and c. When b and the leader were lost, 17 s and about 25 s after the exclusion, three remained of a read quorum of five.

An exclusion now ends when the machine reconnects; a disk that is still slow then delays one more record. A new simulator test pauses in the same way without
the change. The two scenarios were neither changed nor run again. Left: a zone that stays connected, as through a partition shorter than T, still has no voter for 12T.
Readmitting slow voters whenever a zone has none was not tried, because a zone of slow disks would then delay every record.

## More machines than voters

The scenarios had at most 18 machines, and the only one with non-voters stopped the job before its fault. The default
workload was also too small for the factor exchange and for fetched rows. The new scenarios ran on a busy host:

| Scenario | Runs | Faults in each | Reads | Audits | Violations | Longest time without a new saved step |
|---|---|---|---|---|---|---|
| 20 machines, 28 workers, three coordinators | 4 | 12 rounds of up to two overlapping faults on up to nine hosts, an old disk, an empty disk, three total outages | 95,865 | 16 | 0 | 24 s |
| All 15 voters lost: in waves; at once with `retire`; at once with empty disks | 3 | As named | 4,599 | 3 | 0 | 13 s |
| Single workers while large tables move | 4 | 40 kills and pauses, and 12 or 13 deferred moves | 23,634 | 4 | 0 | 3.6 s |
| The object store down or throttling | 2 | 10 crashes or pauses, with damaged or deleted caches | 11,981 | 2 | 0 | 23 s |

The simulator ran a further 1,873 histories with three or five voters of seven or nine machines. In 1,415 of them, all
voters could be destroyed among the other faults. None broke a promise. Six ended without finishing: a `stop` during the
recomputation of a lost ledger gives `stopped` with a null `saved_step`, and the simulated operator resumes only after
it has seen a step. That response is right, and the fault model now states it.

Wrong guesses in the new tests: an archive interval of 100 with a million steps, which etcd's limit refuses, and an
event log on a coordinator that has never led.

### Durations

Six machines and three coordinators with etcd on one busy host, T = 2 s, three times each.

| Fault | The documents say | Measured |
|---|---|---|
| A machine is killed | Training resumes at once | 0.13 to 0.16 s |
| A machine is paused | After T | 2.10 to 2.18 s |
| The leader is killed | A follower takes over after 4 s | Elected after 4.3 to 4.4 s; the next save after 4.4 to 4.6 s |
| The leader is paused | The same | Elected after 4.9 s; the next save after 5.1 s |
| All links of one machine are cut for 100 s (once) | Quarantines of 2T that double; no step waits for its probation | 4, 8, 16, 32 and 64 s. Training resumed after 2.6 s, and no further generation started. |

### 63 real machines

At `4bdfe74`, one job of each numerics version ran at the same time on 63 one-core virtual machines with 67 workers each.
Three more machines had the coordinators and etcd, and one had nine readers for each job. The batch was 2,048 and T was 4 s.
Eight machines used kernels compiled for AVX2. The references were one-worker runs of the same source.

In four minutes, both jobs met:

- 6 power losses of one machine, 4 of them a coordinator's; 1 of eight machines; and 2 of all machines, each with an audit;
- 2 pauses of a machine, 3 partitions of eight machines, 1 one-way partition, and 4 periods of 5% packet loss;
- 55 clock steps of up to 10 minutes on 11 machines, the coordinators among them;
- a machine that ran a tenth of the time, a disk of 20 operations a second, and 2 wiped disks;
- 2 waves of killed voters, 5 killed coordinators and 4 paused ones.

| Numerics version | Killed in the waves | Reads | Violations | Last step read before the outage, and first after it | Longest time without a new saved step |
|---|---|---|---|---|---|
| 1 | 15 | 35,215 | 0 | 752 and 752 | 28 s at the outage, otherwise 15 s |
| 2 | 18 | 35,324 | 0 | 652 and 652 | 29 s at the outage, otherwise 17 s |

In each job, only the generation after the outage started from disk. No integrity check failed, and no process logged an
error. The waves chose their victims by each machine's own, possibly old, record. No disk was audited between the faults, and
no machine came back with an old disk. Two later changes of the leader, `e47a9df` and `15f0aef`, were read but were not in this run.

### 64 real machines in three zones

One job of each numerics version ran at the same time on 64 one-core virtual machines, with one worker each and T = 5 s. One more
one-core machine had both coordinators and all readers. The batch was 4,096. The references were one-worker runs on another host.
There was no violation in 18,140 and 17,873 reads, among them 11 exports each, nor in the audit of the 43 remaining disks after a last power loss.

| At | Fault | Longest time without a new saved step, version 1 | Version 2 |
|---|---|---|---|
| | None yet | 6.1 s | 4.7 s |
| 40 s | 5% loss and 20 ms between two zones; the third zone's clocks 90 s ahead | 6.4 s | 6.5 s |
| 75 s | A machine paused for 10 s | 7.6 s | 6.6 s |
| 95 s | A zone cut off for 15 s | 8.9 s | 8.9 s |
| 135 s | SIGTERM to a zone; its handover took 2.5 s | 2.4 s | 2.4 s |
| 149 s | That zone starts again | 7.9 s | 11.7 s |
| 180 s | The coordinator killed, and started 3 s later | 20.9 s | 17.8 s |
| 205 s | Power loss of all workers, which start 5 s later | 33.9 s | 30.6 s |
| 260 s | A zone destroyed | 9.5 s | 7.1 s |

No saved step was recomputed. Only the generation after the power loss started from disk, at the last published steps, 897 and 874. The destroyed zone
was noticed after T, and a new step was saved 2 s later. The two long gaps are mostly the start of two jobs' processes on one core. No process logged
a warning, and no check failed. One machine was evicted for running "only 20% of the time" while the zone restarted; the two jobs shared each core.
The run had no backup, object store, bit flip or old disk.

## The last repetitions

On 8bd08fc, the same kinds of fault on 64 machines, with a whole zone paused, gave no violation in 14,243 and 14,025 reads, nor on the 43 remaining disks. Saved steps were
at most 25.9 and 24.2 s apart. Two fixes followed, to evictions and to slow voters. After them, all nine scenarios of `test_mixed_faults.py` passed on 28314ed, in one run on one host.

## Bit flips and an object store on 64 real machines

At `171b46d`, one job of each numerics version ran at the same time on 64 one-core virtual machines in three zones, with T = 5 s and batch 4,096. Their datasets of 500,009
records and their backups, every 15 s, were in a SeaweedFS on the readers' machine. Another machine had both coordinators. Eight machines used kernels compiled for AVX2.
The references were one-worker runs on another host. Each job made only one or two steps a second, since the two shared each core.

| At | Fault | Longest time without a new saved step, version 1 | Version 2 |
|---|---|---|---|
| | None yet | 8.9 s | 9.8 s |
| 65 s | 5% loss and 20 ms between two zones; from here on, clocks 90 s ahead, 240 s behind, and 45 s ahead on the coordinators | 9.7 s | 20 s |
| 100 s | At once: a disk of 20 operations a second, a link of 2 Mbit/s, a machine that runs a tenth of the time, and one paused for 10 s | 27 s | 20 s |
| 155 s | A zone cut off for 18 s | 27 s | 19 s |
| 195 s | Four machines cannot send to a zone | 19 s | 19 s |
| 230 s | The store killed for 40 s, during which one machine loses power and another its disk | 35 s | 34 s |
| 305 s | The store paused for 20 s | 20 s | 18 s |
| 335 s | The coordinator killed, and started 3 s later | 20 s | 18 s |
| 370 s | Power loss of all workers and coordinators, with an audit | 47 s | 60 s |
| 435 s | Seven voters return with empty disks; then five restart, one with an old disk; then all 15 restart | 14 s | 27 s |
| 565 s | In 110 s, 53 and 54 flips in the arrays of 16 machines, and 114 each at any address of 16 others | 26 s | 21 s |
| 710 s | SIGTERM to a zone; the handovers took 4.0 and 2.8 s | | |
| 742 s | Power loss, an audit, and every disk wiped; 43 machines resume the backup | 27 s | 27 s |

A gap that spans two faults is in both rows. No read of 33,155 and 33,462 broke a promise, among them 37 and 38 exports. No status showed a recomputation. The flips caused 17 and 15 failed checks,
and 5 and 2 exclusions; only machines with flips were blamed. The resumed runs lost 3 and 6 steps, and published a new one 21 s after their start. One healthy machine was evicted for
running "only 17% of the time" during the flips. One export, 15 s after the resumed coordinator's start, lacked an archive that had not been copied yet.

One of the six audits reported `TWO_ZONES`, wrongly. The old disk had been restored with `cp` and no `sync`, so the next power loss destroyed its job file, and the audit ignores a disk without
a readable record. The chunk was on that disk, in the second zone. In both jobs, that disk was the only damaged one.

The weekly job then lost a zone on the same machines: `docs/guides/correlated-failures.md` has the durations. Its 13,206 reads, one export and the audit of 42 disks showed no violation.

### Bugs found

None gave a wrong hash.

| Finding | Cause and fix |
|---|---|
| Two flipped bits on two machines failed the job with exit code 2, "the dataset was altered" | A worker keeps up to 96 MiB of prefetched pages and 2 MiB of page hashes, and reported any mismatch as bad input. All earlier flips had used the synthetic source, which has neither. One of the rehearsal's first 12 flips at any address found it. Both are now failed checks. |
| After that fix, 4 of 360 flips still failed the job | The page hashes of an `s3://` dataset outlived the new engine, so every later check failed too. They are now read again; 0 of the next 360 flips failed it. |
| A handover was taken for a shutdown, and the job paused until `retire` | Three of four machines got SIGTERM while a fifth was restarting, 2T after its crash. `test_other_faults_interrupt_handovers` failed twice with the seed 1209. The leader now waits up to 4T for a lost machine that would be the second to stay. A shutdown within 4T of two crashes takes that much longer. |

The three-zone scenario failed once with the seed 1210, because it sent SIGTERM to a process that was still importing. The test was changed to accept death by SIGTERM from a machine
without a history. A review found that weaker, so the change was reverted, and `worker` now installs its handler before it loads the kernels. The interpreter's start and the command line's imports remain without one.

With the committed seeds, all nine scenarios of `test_mixed_faults.py` passed at `171b46d`, and the four with handovers of zones or random machines passed after the last fix. The seed 1209 then
passes the round that had paused, but fails in a later one for the same reason as 1210: it signals a crashed machine 1.7 s into its restart. That scenario was left as it is.

### Repetition at `e1cb33f`

A second checker repeated the run on 64 machines, with packet loss, clock skew, a slow disk, a capped link, a throttled machine, a zone cut off, an outage of the store, 52 flips for each job, a total power loss,
seven wiped voters, and two handovers of a zone while a crashed machine restarted (5.7 to 11.6 s). None of 38,017 reads and four audits broke a promise. The last 210 s of reads were lost to a failed fetch.

Then one machine crashed, and 62 got SIGTERM. The crashed one needed 21.5 s to reconnect, which is more than 4T, so the 62 exited with code 0 and without a handover. With their disks wiped, both jobs recomputed
from step 0 for 233 and 270 s, although a backup existed, and reached the references' hashes. So the new wait has succeeded only on one host. A running job that falls back to its own backup would have saved that time.

### Tests changed since `8639098`

| Test | Verdict |
|---|---|
| A zone that was slow votes when another is lost (simulator) | As strict: the rule changed, so a slow zone now keeps its voters. A second review had its original timing restored beside the new one. It runs on four sizes instead of one, and the return after a reconnection has its own test. |
| An altered backup shard; an outage of the store | As strict |
| Sparse GEMM | Its rewrite had no saturated row beside a partial group. That case has its own test again. |
| Integrity, wrong values, gray failures, failpoints, quarantine policy | As strict: renames and shared helpers, with the same limits, workloads and seeds. |

## Not covered

Replacing a destroyed machine with a new one, on real machines; and failure costs,
which are a benchmark. Sums of worst-case operands need the kernels' interface and are tested there.

## The scenarios of release 0.2, and all that they do not check

| File | Faults |
|---|---|
| `test_determinism.py` | A 5M model on 1 to 64 workers, threads, back ends and ring shapes; fewer samples than workers; restarts |
| `test_failpoints.py` | A worker killed at each ring hop, and killed or paused in each phase of a save and a recovery; a leader killed while publishing; a flat ring of 512 |
| `test_threaded_workers.py` | Workers of two or three threads, with and without holder-only peers, killed and paused in each phase of a step and at random times, under processor load. No generation may end in a checksum error or an exception. |
| `test_integrity.py` | Flipped bits, a core with rare errors, one that breaks, a step that differs from the ledger once; recomputation through kills |
| `test_recurring_faults.py` | Bit flips and a wrong loss that recur in every restarted worker |
| `test_constant_tables.py`, `test_damaged_row_checker.py` | Errors that no checksum covers, such as a flipped bit in a kernel's table or in a checker |
| `test_paired_machines.py` | Pairs that form anew after each change, also with an odd machine; a faulty core in a pair |
| `test_edits.py`, `test_event_logs.py` | Edits of a job under random faults; the events of several coordinators |
| `test_handover_timeout.py` | SIGTERM while a needed machine has crashed and does not return |
| `test_crashes.py` | Lost holders, a lost majority, every machine replaced, total outage, pause and resume, SIGTERM, a late exclusion, a retired data directory |
| `test_correlated_failures.py` | A destroyed zone, all holders of a chunk, half of the machines replaced after SIGTERM, an abandoned save |
| `test_attempts.py` | A worker that is suspected in each phase of a step, and returns with its old frames; a worker killed or paused in each phase of a repeated step and of a switch |
| `test_membership.py`, `test_probation.py` | Saves while replicas are rebuilt; a worker killed or paused in each phase of a preparation; joiners without memory, file descriptors or a reachable address |
| `test_partitions.py` | Paused machines and leaders; full, one-way and single-link partitions |
| `test_disk_faults.py` | Power loss, full disk, stuck fsync, corrupt files; machines, SQLite and etcd back with an empty or old disk |
| `test_voters.py` | Two SQLite coordinators; an old disk with a lost store; a paused coordinator; a blocked disk; power loss while two holders cannot sync; all 15 voters and the store lost |
| `test_durable_commands.py` | `stop` and `retire` without a quorum, and among random faults; a restored coordinator directory; a backup that is ahead; slow readers and readers of a paused job |
| `test_many_machines.py` | 20 machines, both numerics versions, factor exchange and fetched rows: overlapping faults on voters and leaders, old and empty disks, total outages with audits; all voters lost in waves or at once |
| `test_local_worker_faults.py` | One worker killed or paused while the others of its machine continue |
| `test_object_store_faults.py` | Crashes, pauses and damaged shard caches while the object store is down or throttles; flipped bits in prefetched pages |
| `test_mixed_faults.py` | With the commands as readers, on both numerics versions: three zones through a partition, a power loss, a destroyed zone, bit flips, SIGTERM and a total loss with a backup; dataset and backup in a failing object store; faults during handovers, during a switch to the next job, during a parallel replay, and while the next forward pass overlaps the collective |
| `test_gray_failures.py` | Blocked threads and datasets, an omitted frame, resource limits, a crash loop, a refused port, a machine that runs a tenth of the time, a capped link |
| `test_wrong_values.py` | Altered data, a bit flip in memory, a recomputed step that differs |
| `test_overflow.py` | An unprovable bound, a run-time overflow, a batch of 2,097,152 |
| `test_bad_peers.py` | Missing or foreign credentials, malformed and oversized frames, another run's disk |
| `test_40000_steps.py` | Five epochs with overlapping exclusions, each step against a plain filtered list |
| `test_random_faults.py` | Seeded sequences of overlapping faults; signals to single workers while large tables move |
| `test_planted_bugs.py`, `test_validate.py`, `test_backup_audit.py` | The checker itself: eight bugs patched into the product, and defective records and backups, each of which it must report |

- Disks are audited when a scenario stops its machines, not at every published step.
- Audits cover the copies of archives and of the runs in `runs/` only in scenarios with a handover. The parallel replay has no audit.
- The moments are compared with their manifest, not with the reference. Wrong ones show only in the hashes of later steps.
- That a machine with an old or empty disk catches up before it votes is visible only as `MONOTONIC_HEAD`.
- `PAUSE_OR_REFUSE` trusts the counts in the status. Only single scenarios require that the head stays while the job is paused, or that a
  recovery starts from the saved step and not from an older checkpoint.
- ext4 commits earlier renames with any fsync, so the power losses rarely expose a missing directory fsync.
- Clock skew, random packet loss and a capped disk need real machines.
- The audit ignores the chunks of a disk whose history is damaged, so it can report too few copies there.
- `PAUSE_OR_REFUSE` also reports the other documented failures, such as an altered dataset. Their scenarios check the exit code themselves.
- A reader that fails breaks no promise. The report counts the commands that returned a step.
- Durations are measured, not asserted.
- The model check does not cover the recomputation of a ledger that was lost with all voters. The simulator and
  `test_many_machines.py` do.
- That a new leader takes over the running generation, and that a leader waits for the holders of an
  unsaved step, is asserted only in `tests/simulation/`.
- Kernels have no failpoints. Only signals at random times interrupt a batch of chunks.
- A worker's error that a recovery repairs breaks no promise, and most scenarios do not notice it.
