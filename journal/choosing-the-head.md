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

Only a fact outside both could tell them apart. `--backup` is one. An option such as `--new-run` would be another, but a scheduler repeats the same command for a start and a restart.

`test_step_does_not_move_back_without_any_evidence` keeps the second histories as expected failures. [other-stores.md](other-stores.md#what-remains) has all such pairs, and the evidence that narrowed them.

## Retired voters that return

The return of retired voters was at first listed as a whole under these limits, which was too wide. A retired machine that is alive comes back at once, reaches a leader that knows better, and is refused.
It then forgot that, and could vote for an empty store later. The fact had been there, and was not recorded.

| Option | Verdict |
|---|---|
| `retire` writes a witness | The store and the new voters have it already, and they are what is lost. The backup has it with its next record. |
| A refused machine never connects again | The next leader would wait for it as for any absent voter, and `retire` or `--retire-after` would then end that wait without a warning. |
| **The refusal carries the newest publication, and the machine stores it** | Chosen. `choose_head` counts it as published, so one such machine makes the leader wait for the right voters, and shows that a restored store is old. |

With `--retire-after`, the machine gives up its disk id instead, and so is no voter of the old record any more.

That left voters that never connect between their retirement and the loss of the store. We filed it under "a new run", and a review objected: a new run has a new `run_id`, and here step 60 went back to 20 under one.
The leader that meets them really cannot tell two histories apart:

1. Eight voters publish step 20. They and the coordinator go down, and its disk is lost. The eight return, and must continue.
2. The same eight go down at step 20, and are retired. Others reach step 60 and go down, and the store is lost. The eight return.

The wrong guess was that this leader has to decide. The one that retires them knows that it leaves no witness, and can record that.

| Option | Verdict |
|---|---|
| A leader without a stored record always takes a new `run_id` | Right for an empty store, but not for an old one. It changes the id whenever a coordinator's disk is replaced, which is routine. |
| Keep the id, and write the retirement to the backup first | Only with `--backup`. A leader with an empty store would also have to wait for the backup, which no start does now. |
| A new id whenever fewer than a write quorum of the voters remain | Also covers an undetectably old store beside a read quorum of retired machines. But the usual `retire`, two of three or six of eight, would change the id, although a remaining voter reveals it to an empty store. The independent test requires one id there. |
| A new id when no voter remains, or one of five or more | Chosen at first. |

That was built, and then removed. A reader of the URL still saw the step go back, and the independent test of the core broke the rule for the id in three ways within an hour:
a late copy brought the old id back, a second `retire` removed the witness, and a retirement counted a witness that had not stored the change.
The option that we had rejected second is the one in use: the retirement is [written to the backup first](skipped-voters.md). Without a backup the two histories above remain.

## Each rule of a new term, with its reason and an example

### Changing the voters

A record that changes the voters is stored by all new voters, and also by a write quorum of the old ones. Otherwise a later leader could
hear only old voters, and never learn of the change.

Example: the voters change from A, B, C to C, D, E. C, D and E store the record. Two of A, B, C must store it, so A or B does too.

### Starting a term

1. The new leader asks the machines for their newest record, and for the epoch that they have promised.
2. Once a read quorum has answered, it writes a higher epoch to the control store, so that no epoch is used twice.
3. It collects promises of that epoch until it has a read quorum of the newest record's voters. If an answer has a newer record with other voters, it
   waits for a read quorum of those.
4. It commits the newest record again in its own epoch. Only then does it answer readers.

Example: after the change above, a new leader knows only the voters A, B, C, and hears A and B. One of them has the record of the change, so
the leader also waits for two of C, D, E.

`choose_head` in `cluster/consensus/head.py` makes this decision. These cases change whom it waits for:

- **The newest record may not have been published.** The previous leader may have abandoned that change of voters, and published later saves on the old
  ones. So the new leader also waits for a read quorum of the old voters, and for one of the voters of the newest record that is known to be published. It
  ignores a record that contradicts a published one.

  Example: a leader begins the change from A, B, C to C, D, E, but only D and E store the record. It abandons the change, and publishes further saves
  on A and B. A new leader that heard only D and E would miss those saves, so it also waits for two of A, B, C.
- **The control store has no record.** The leader waits for all voters, or for `retire`. Otherwise its read quorum could consist of retired machines or, with fewer than five voters, rest on a restored disk.

  Example: C leaves at step 70, and A and B go on to step 386. Then A is restored from a backup of step 70, and the store is lost. A and C are a majority, and
  both report step 70. The leader waits for B, and answers 386.
- **The control store may be old.** It then counts as having no record. A machine with a later record or epoch shows that, and so does a coordinator's directory
  that was copied or restored file by file: the SQLite store has the name and change time of a marker file.
  `chown` and `chmod` of either file have the same effect, until the next publication.
- **A voter's directory was copied or restored.** Its own marker shows that. With fewer than five voters, the leader waits for all of them.
- **Two or more voters that were a write quorum have empty disks, and the store has no record.** They may have saved later steps with other machines, so the leader waits for `retire --accept-unknown-saves`, which retires only their old disks.
  A bundle or backup resumes without that, under a new `run_id`.
- **One of two voters has an empty or restored disk, and the store has no record.** Unless a machine has a record with more voters, the leader waits. That voter alone may have admitted other machines, which saved later steps. Start every machine that
  may have run, and retire the voter with `--accept-unknown-saves`. `train` needs nothing, and neither does a cluster whose directories were all copied.
  So if the voter was only moved, or its files got another owner, run `touch history/*.marker` in the other's data directory instead, and restart that worker.
- **Zones leave fewer than five voters, and one is absent.** The record also names up to five machines of each zone. The leader waits until the absent ones are all in one zone,
  or a read quorum of them has answered. So with three zones of two machines, it starts without a whole zone, but not without a voter and a machine of another zone.
- **A machine has reported a run of this job.** No new run begins while that machine switches back or restarts. If it is lost, restart the coordinator.
- **The backup has a later step.** A `coordinator` reads the newest records of `--backup` at the start of each term; [skipped-voters.md](skipped-voters.md) says when it waits for them. If neither the store nor a machine has
  reached it, the leader waits for that record's voters, and recomputes what they lack. Empty machines then start no new run: resume from the backup, give
  another `--backup`, or retire those voters with `--accept-unknown-saves`.
- **A voter returns with an empty or damaged history.** It gets a new disk id, and does not count toward a read quorum, because it may have forgotten a record.
  But once every voter has answered, with its old disk or a new one, waiting cannot help. Except in the cases above, the leader then proceeds with what they know.

### Answering a reader

A leader that was paused may have been replaced without knowing it. That can happen with SQLite too, if a second coordinator starts with its own store.
So after each read request arrives, the leader asks the voters to confirm that they have promised no higher epoch. A successor has the promises of
a read quorum, so too few voters would confirm.

Example: the leader is paused at step 314, and its successor publishes step 1142. The first leader resumes, gets no confirmation, and answers
`saved_step: null` instead of 314.

The leader waits for confirmations for at most 0.7 s, or 0.14T if that is longer. If a lost voter prevents them, it writes a record without that voter.
Voters that left a stopped or paused job after SIGTERM stay. The leader reads its lease from etcd for each round of confirmations, and then needs only the default number of confirmations.
A finished or failed job needs no confirmation, because its head cannot move.
