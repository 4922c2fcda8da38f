# Control store

## Problem

Several coordinators need one leader, and the leader needs one more witness of the head. After the
loss of the leader, publishing has to resume within 10 s. The first experiments with etcd 3.4 showed
three obstacles:

- With one member lagging and the leader down, a wiped or restored member formed a quorum, and
  linearizable reads went from step 20 back to step 5.
- etcd's own failover took 0.9 to 2.2 s, but a request to a dying leader blocked for 7 s, and a 5 s
  lease lived 11 s.
- etcd never compacts by default, and stops at a 2 GiB quota.

The first one rules out the store as the truth. The machines' commit records and epochs give safety
(commit-protocol.md), so the election only has to be quick and to settle on one leader.

## Options for the lease

Time until a follower can take over, with a 4 s lease and a poll every 0.5 s; three etcd members on
loopback, five trials, on a shared host (`python -m benchmarks.store_failover`):

| Lease | Holder dies: median, worst | etcd's leader dies with it |
|---|---|---|
| etcd's lease, attached to a key | 4.6 s, 4.6 s | 6.6 s, 7.7 s |
| A record that the holder rewrites, timed on the follower's clock | 4.1 s, 4.1 s | 5.7 s, 6.7 s |

A new etcd leader restarts every lease, so its election adds to ours. With the rewritten record the
two overlap. The gain is about 1 s, less than the first experiment suggested. The stronger reason is
that it needs only a read and a conditional write, so SQLite and etcd share one election, and a
seeded test can run it over lost and delayed requests.

Every write compares the whole previous record, which has a random nonce. A request that timed out
and arrives later then matches nothing, so the witness cannot move back. A comparison of revisions
would not be unique after a rollback.

The price is two writes a second. The leader therefore compacts, every five minutes, to the revision
that it saw five minutes before. Each request has a 1 s timeout, and then goes to the next endpoint.

From the fault to the next published step, with three coordinators and three machines
(five trials, shared host; the script has since become the `leader` scenarios of `benchmarks.failure_cost`):

| Fault of the leader | Median | Worst |
|---|---|---|
| SIGKILL | 4.4 s | 4.5 s |
| SIGKILL, and etcd's leader too | 5.5 s | 5.7 s |
| SIGSTOP | 5.2 s | 5.3 s |

A pause costs more because the workers first wait for the 5 s failure timeout.

## SQLite

The run directory's lock admits one coordinator, so it takes the lease at once and never renews it.
The file is opened for each call: a deleted or restored file takes effect at once, where an open
handle would go on writing to an unlinked inode. A corrupt file is renamed and treated as lost.

## What failed

With `--exit-when-done`, followers first learned of the end by polling the leader's status, and the
leader lingered 2 s for them. In the first full test a follower missed it, took over, and waited
forever for workers that had exited. Once the workers are gone, each read waits 1 s for a confirmation
that cannot come. The leader now writes the final status to the store, and no timing is involved.
The same wait made `stop` lose its answer; a record published after the request now counts as the
confirmation.

The event log was not fsynced, because the run does not depend on it. After a power loss it was
empty on all three coordinators, and it is the auditor's only record of failures. Every event other
than a routine save is now fsynced.
