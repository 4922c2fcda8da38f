# Choosing the head without a stored record

## Problem

The independent test of the cluster moved the saved step from 74 back to 24 under one `run_id`, with eight voters. Six were killed, replaced and retired. Then the
store was lost, and those six connected first. They were a read quorum of the last record that they knew, and a retired machine never learns of its retirement.

The model check had missed it, because its retired machines never answered again. It also had its own copy of the leader's decision, without the rule for `--backup`.

## Options

| Option | Result |
|---|---|
| Tell the retired machines | They are unreachable; that is why they are retired. |
| Keep the retirement in the coordinator's directory | That directory has the SQLite store, and is lost with it. |
| A read quorum of n - 1 | Retiring seven of eight defeats it. |
| A new `run_id` after each `retire` | The step behind one URL would still move back. |
| **Wait for every voter, or for `retire`** | Any one voter that stayed reveals the later record. Chosen. |

Only the last was built; the others fail on those arguments.

The decision is now the pure function `choose_head(evidence)`, which the leader and both model checkers call. The leader keeps only the timers, the choice among several runs, and the loading
of ledgers. With retired machines that return, the search fails for the old rule, and passes for the new one. I expected a lost step, but its shortest trace is a stale read.

One more case had been a guess. If the voters that were a write quorum answered with empty disks, the leader resumed the remaining stale copy under a new `run_id`. It now waits for
`retire --accept-unknown-saves`. The first version also made a resume from a backup wait, which five simulator tests showed. There the operator has already chosen, so it proceeds under a new id.

## What it costs

Measured in the simulator with the real leader: all machines and the store are lost together. Each machine returns after a uniform 0 to 10T, or with a probability of 5% never. Both rules ran the same 60 seeds.

| Voters | Restarts that need `retire`, before | After | Median time to the first publication of the others, before | After |
|---|---|---|---|---|
| 3 | 10 of 60 | 10 | 8.5T | 8.5T |
| 5 | 3 | 20 | 6.9T | 8.9T |
| 8 | 0 | 25 | 7.1T | 9.6T |
| 15 | 0 | 43 | 6.8T | 10.1T |

So the restart waits for the slowest voter, and needs an operator with the probability 1 - (1 - p)^n, which is 54% for 15 voters; these seeds were worse. That `retire` needs no flag while a read quorum remains.
A leader with its store is not affected. A coordinator therefore needs a persistent volume or etcd, and machines that often vanish should not vote.

## Two cases that no rule can decide

A leader's decision is a function of what it can reach. Each pair below gives it the same bytes, and the first history requires an answer.

**An undetectable restore.** A, B and C publish step 24, and C goes down.

1. B and the coordinator crash at once, and B is destroyed. A and C return, with the intact store. One lost machine of three must not stop the job, so the leader answers 24.
2. A's disk and the store are snapshotted. A and B go on to step 74. Both snapshots are restored, and A and C return before B.

A block-device snapshot keeps the marker's change time. Waiting for B in the second history means waiting in the first, so three voters would survive no loss at all.


**A new run.** A coordinator with an empty store hears two empty machines.

1. It is the job's first start, which must begin at step 0.
2. Eight other machines have trained the job to step 74, the store was lost, and they are not yet connected.

The machines need not be empty. If all eight voters are retired while they are down, and later return together to an empty store, the leader sees an ordinary restart with a new run directory.
That is the same limit: the cluster has moved on, and nothing that knows it is reachable.

Only a fact outside both could tell them apart. `--backup` is one. An option such as `--new-run` would be another, but a scheduler repeats the same command for a start and a restart.

The return of retired voters was at first listed as a whole under these limits, which was too wide. A retired machine that is alive comes back at once, reaches a leader that knows better, and is refused.
It then forgot that, and could vote for an empty store later. The fact had been there, and was not recorded.

| Option | Verdict |
|---|---|
| `retire` writes a witness | The store and the new voters have it already, and they are what is lost. The backup has it with its next record. |
| A refused machine never connects again | The next leader would wait for it as for any absent voter, and `retire` or `--retire-after` would then end that wait without a warning. |
| **The refusal carries the newest publication, and the machine stores it** | Chosen. `choose_head` counts it as published, so one such machine makes the leader wait for the right voters, and shows that a restored store is old. |

With `--retire-after`, the machine gives up its disk id instead, and so is no voter of the old record any more.

`test_step_does_not_move_back_without_any_evidence` keeps the second histories as expected failures.
