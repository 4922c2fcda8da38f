# Commit records, quorums and the simulator

## Problem

etcd 3.4 went from step 20 back to step 5 when a wiped member voted, and a SQLite file can be lost. Readers
must never see the head move back, so the store cannot be the truth.

## Decisions

**No machine agent.** An agent per machine would halve the connections, but it stays alive when its workers
are paused or its directory is swapped, and so vouches for things it cannot see. Each worker talks to the
leader, and any of them answers for the directory under a file lock.

**Order by (epoch, sequence), not (epoch, step).** Membership changes, revisions and recomputation all write
records without a new step.

**Joint quorums.** First version on paper: "read a majority of the newest record's members". Counterexample:
leader 1 writes R1 with new members M1 to one machine, gives up, and publishes R2 on M0. Leader 2 finds R1,
asks only M1, and misses R2. So a record carries the memberships that it replaces, and they count until the
record is known to be published.

**Empty disks.** Counting an empty disk as a vote is the etcd bug again. Never counting it blocks a
two-machine run for good after one wipe. Chosen: no vote, but when *every* member has answered there is nobody
left to wait for.

**Broken links cost a machine.** Routing a ring around a banned link also has to cover holder transfers and
recovery fetches, which is a relay layer. Leaving one end out costs 1/M of the capacity during the fault and
is twenty lines. The cost: a cluster with no machine to spare stalls until the link heals.

**Training waits at archive steps.** Otherwise a failure between the snapshot and its publication resumes from
a later step in memory and silently loses the archive.

**A new leader adopts the running generation.** At first it restarted the ring, to keep one code path. That
stopped 64 workers for 1.35 s, against a target of not stopping. Now it adopts if rank 0's plan equals the plan
that it would have made itself. The hard part is a save whose publication only some workers heard of: the
leader's head settles that, except for a generation's last save, which is always reported again.

## What the simulator found

It runs the real `Leader` against simulated workers, disks, links and clock, at about 0.2 s a history.

| Seeds | Finding | Fix |
|---|---|---|
| 531, 1490 (5 in 3,000) | After a store wipe during start-up, a leader with an unpublished new run refused the machines of the real run. | Such a leader resigns. |
| 3068, 5284 (3 in 6,000) | The first fix fired on the leader's own record. And my guess that a first record always has step 0 was wrong: the step-0 save can be abandoned. | Records carry `is_first`; such a record binds a directory only once published. |
| 5973 (1 in 6,000) | **A stale read.** A paused leader woke up and confirmed its epoch with 2 of 3 machines: one that the new leader had not reached, and one whose disk had been rolled back to before its promise. | Confirmation shares two members with every read quorum. |

The first 200 histories all passed, which says how little 200 histories show.

## The response to each fault, with its timeouts

| Fault | Response |
|---|---|
| A worker exits | Its closed socket ends the generation. The next one starts at once from the state in memory, so at most the step in flight is lost. Lost replicas are rebuilt while it trains. If the others do not suffice, the coordinator first waits up to T/10 for the worker's restart. |
| A machine receives SIGTERM | It hands over its vote, chunks and checkpoints before it exits. |
| A worker is paused or cut off | The step is repeated without it after the suspicion timeout. After T, it is treated as if it had exited. Heartbeats continue during a computation, so a long step is not taken for a failure. A worker process that has been stopped for T is killed and restarted if its machine waits for it: for a lock, for the switch to the next job, or after SIGTERM. |
| A machine hangs, has errors or is slow; a link is silent for T; a disk is full or stuck | The link is rerouted, or the machine is quarantined; see gray-failures.md. |
| A disk is slow | Saves wait for the two fastest holders of each chunk, and a slow voter is replaced. |
| Two generations abandon a save, and none is published in between | Later generations publish the step from which they start before they train, so that abandoned saves do not fill the disks. Once its leader has published a record, every generation also begins by deleting the saves after the recorded step. |
| A member of a generation has bad data | The machine is quarantined, and the job pauses if it needs the machine. If a second one has bad data before the next save, the job fails with exit code 2. |
| A read of the dataset fails, as with `EIO` or `ESTALE` | The machine is quarantined, and tries again. The job may pause, but does not fail. |
| Workers join | They pass a probation while training runs. |
| Fewer than `--min-workers` workers or two machines | The job pauses, says why, and resumes by itself. |
| Every holder of a chunk of an unsaved step is absent, as after a partition of the leader | The leader waits until no worker has connected or left for T/2, and at most 2T. If they are still absent, the job resumes from the saved step. |
| Every copy of a chunk is unavailable | The job recomputes it. The saved step stays where it is. |
| The leader is lost | Training goes on without saves. The next leader finds the head and takes the running generation over; if workers or options have changed, it starts a new one from memory. That happens T/10 after the last worker has connected, or T/2 if those lack a chunk or are too few. |
| The leader is overloaded or paused | Nobody is evicted: time in which the leader did not run does not count, and when most of 32 or more workers fall silent together, it waits 4T. A worker keeps a silent connection until it has a better one. |
| The leader reaches too few machines, or none that has the ledger, for 3T | With etcd, it resigns, so that another coordinator can try. |
| Some machines reach only a follower for T | The leader resigns if the job is paused without them, or if it lacks a write quorum or, after the end, a chunk for `export`. It leads for at least 3T first. |
| A machine cannot read its ledger or job (EIO) | It keeps its vote, and gets both files with the next record. If it cannot read `history/state.json`, it stays out until it can, or until it gets an empty directory. |
| A second machine has the same name, or is a clone with the same disk id | It waits until the first has gone, and the status says that the name is taken. |
| A machine has the disk id of a connected one, and another name | It waits until the first has gone. It is refused as a copy if the first still answers after T. |
| An integrity check fails, holders disagree, or memory does not match its hash | The job resumes from the saved step. A holder that two others outvote is blamed. |
| A recomputed step differs from the ledger | It is computed again. If it differs in the same way, the job fails with exit code 4. Nothing is overwritten. |
