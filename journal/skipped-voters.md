# Doing without a voter's disk

## Problem

The independent tests moved the saved step back, or began a second run, in fourteen ways, most without any restore. A reader saw step 890 and then 40 with default options, and 759 and then 76 with `--retire-after`.
Quorums overlap only while they count the same disks. Retirement and a new disk under an old name end that, and the leader then took the lack of contrary evidence for proof that it was current.

## The rule

A leader does without a voter's disk only on an operator's word, or on proof that no later leader has published. `choose_head` decides that for a new leader, and `AbsentVoters` for a running one, both with `find_unconfirmed_voters`.

| Part | Why |
|---|---|
| `RunEvidence`, one for each coordinator process | A report outlasts its connection and its term. It keeps only the records that no other supersedes, so it stays at a few. |
| `has_stored_record` needs the store's own record and marker | The coordinator's copy of the history may be from a term under another store. |
| Write quorums count disk ids | A new disk lacks the promise that the old one gave a later leader. |
| The backup is *unknown* until it has been read in this term | A timeout had counted as "no run". |
| A takeover and a retirement are written to the backup, which is then read again | Of two leaders that share no voter, at least one sees the other. So a backup without a later record is proof, and not only an old witness. |
| A leader without proof trains, and withholds its steps | Training is deterministic, so only the answer can be wrong. No leader is past the last step, so the job still finishes. |

## Options for a leader without proof

| Option | Verdict |
|---|---|
| Wait for an operator | Safe, but an unattended job with the default store and no backup would never finish after the loss of its machines. |
| A new `run_id` | It was built, and [removed](choosing-the-head.md#retired-voters-that-return). |
| Trust a backup that has no later epoch | Its newest manifest can be 300 s old, and a takeover during an outage leaves none. |
| Write every term to the backup first | A restart would then need the backup, which the manual excludes. Only a leader whose store lacks the last publication can be the one that another store misses. |
| Retire the voters, and withhold | A voter that returns would set aside the only evidence of later steps. |
| **Skip them, name them in the record, and withhold** | Chosen. They join when they return, and their answers become the proof. |

The first version was stricter in two ways, and two fault tests failed. It asked for a write quorum of intact disks, although one disk of every read quorum excludes a later leader.
And it withheld after the loss of the store and of one disk, which the fault model survives. That history equals one in which the only witness of a retirement has lost its disk, so a retirement among five or more voters now needs two witnesses if two remain.

A first start could likewise train a new run while the backup is unknown. If the backup then showed a run, every machine would hold another one, so it waits.

## What the model check found in this design

`tests/model_check/store_model.py` has two private stores, a backup, overdue and retired voters, reused names and a lost store. It found three errors of ours, with traces of three and four records:

- `--retire-after` made an operator's retirement count that the backup had meanwhile shown to rest on an old store.
- Two leaders without a common voter choose equal epochs, so a store with a withheld record looked current beside another leader's record of the same order.
- A skipped voter that returned from another withheld branch counted as proof, although that branch might have found its own proof since. Its record's voters are now needed too.

The independent test of the fix found a fourth. The model publishes in one transition, so it has no record that reaches the backup and is then given up. Such a record made the next term retire the voters that it had just failed to prove absent.
A leader now reads before it writes, and a record that only the backup has retires nobody.

The simulator's random histories found that `--retire-after` restarted in every term on etcd, once the new machines had stored a proposal, and whenever the list of missing voters changed.

## What each wait costs

| Situation | Before | Now |
|---|---|---|
| First start, or a start with an empty or old store, while `--backup` or `--output` is down | Trains at once | Waits until it answers |
| The same with a backup that can be read but not written | Publishes | Pauses until it can be written, except at a first start |
| A voter is retired or skipped while the backup is down | Publishes | Pauses until it is up |
| Default store, no backup, and a read quorum of the voters' disks is overdue or replaced at once | Publishes | Trains with `saved_step` null until they return, `retire`, or the last step |
| Empty store, no backup, and a voter is overdue, or two disks are replaced | Publishes | Likewise |
| Each round of reads with `--store` | No request to the store | One read of the lease; `saved_step` is null while the store does not answer |
| Each change of voters with `--backup` | Nothing | One small write, a few listings and reads, which nothing waits for |

A withheld run writes no backup, so a second loss of all machines recomputes from the last one before it. We did not time these waits; each lasts as long as its outage.

## What was wrong with it

"No leader is past the last step" was true, and beside the point: another leader may be *before* it, and answer afterwards. And a backup or a lease proves nothing about a leader that did not use it.
[other-stores.md](other-stores.md) has the repair, and what remains.
