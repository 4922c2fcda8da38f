# Model check of the epoch and quorum rules

## Problem

The simulator samples histories, and the one stale read that it found took 6,000 of them. Faults that need
two leaders, a membership change and a rollback in one particular order are out of its reach.

## The model

`tests/model_check/model.py` searches all states breadth-first. It calls the product's `choose_head`, `quorum.py` and
`accepts_commit`; the leader's sequence of steps is restated, not imported.

Transitions: an election by any read quorum, with the lowest possible epoch or one more; a record with any
members and the same or the next step, written to any subset or published; one rollback (to any earlier state) or
wipe of one disk. Deposed leaders keep running. With an intact store a leader may have lost its lease before
it chooses an epoch. With a faulty store every leader may read any earlier witness, or none, and may publish.

Invariants, checked in each state for every leader that could be elected next:

- It adopts no step below the newest published one, and no leader publishes such a step.
- After its promises, and a rollback if one remains, no earlier leader can confirm a read.

Reductions: operations on different disks commute, so promises and writes go to a subset in one transition.
`MarkPublished` is omitted, because the witness carries the same knowledge. Machines that no record
distinguishes are chosen by count. These are arguments, not proofs. Not modelled: which disks still hold the
ledger, and so `lost_head`; the simulator covers those. First records, `retire` and revisions were added later (see below).

## State counts

| Faults | Machines | Initial members | Elections | Records | States | Core-seconds (shared host) |
|---|---|---|---|---|---|---|
| Store | 3 | 3 | 1 | 2 | 3,534 | 0.6 |
| Store | 4 | 3 | 0 | 2 | 5,246 | 1.5 |
| Store | 4 | 3 | 1 | 2 | 78,742 | 14 |
| Store | 3 | 2 | 1 | 3 | 119,594 | 20 |
| Disk rollback or wipe | 3 | 3 | 1 | 1 | 836 | 0.1 |
| Disk rollback or wipe | 3 | 3 | 2 | 2 | 237,016 | 34 |
| Disk rollback | 4 | 2 | 1 | 2 | 423,504 | 62 |
| Store and wipe | 3 | 3 | 0 | 1 | 85 | < 0.1 |
| Store and disk | 5 | 5 | 0 | 1 | 402 | 0.1 |
| Store and disk, 5 members or more | 5 | 5 | 1 | 2 | 17,517 | 3 |
| Store and disk, 5 members or more | 6 | 5 | 0 | 2 | 49,534 | 22 |

Elections and records are in addition to the initial leader's, and to the election that each state is checked with.
Six machines with one election, and five members with two elections and three records, were stopped unfinished.

The search fails, as it should, without predecessors, with a smaller read, write or confirmation quorum, with a plain
majority at five members, and when an empty disk votes. The first two need four machines: any two of three are a
write quorum. An empty disk's vote shows only together with a store fault, since a wipe is then one more rollback.

## Findings

| Finding | Fix |
|---|---|
| **Stale read after one disk rollback** (4 machines, 4 transitions). A leader without a lease leaves a record of epoch 2; a rollback erases one promise; the epoch 1 leader publishes on other machines. The next leader ranks the abandoned record first and never deposes the publisher. | The members of the newest published record always count. |
| By the same cause, the abandoned record can carry another job revision, and so other hashes (found by reading). | A record that contradicts a published one is skipped. |
| By the same cause, a leader without a lease can shorten the machines' ledgers before they know of the publication (found by reading). | A leader without the ledger resigns; the publisher's mirror has it. |
| **Stale read with a record of one member**, which a new leader could write when the second machine left. | Two members, unless the rest are retired. |
| **"Five machines survive both rollbacks" was false.** After two membership changes, 5 to 2 to 2, the quorums are those of two machines. | The claim now requires five *members*. Refusing to publish on fewer than five would keep the old claim, but tolerates no crash among five machines. |

The root cause of the first three is that a rollback lets epochs repeat. Writing each epoch to the store under the
lease, before its first use, would remove it. It was built later, at one store round trip for each term. The fixes stay, because
the store can be rolled back too, and the model still lets epochs repeat.

## Lost stores, first records, retirement and revisions

Two histories found from outside moved the head back, and the model could show neither. It gave every store confirmed reads,
although the product skipped them on SQLite. And it checked a faulty store with a faulty disk only from five members on.

It now also has: a store that is lost but never old; SQLite's confirmation quorum; a start without any record; a revision in a
leader's first record, with real ledgers; and one destruction and retirement of any machines. The invariant compares run ids and
revisions as well as steps.

| Case | Machines | Elections | Records | States |
|---|---|---|---|---|
| Two SQLite stores | 3 | 1 | 2 | 3,534 |
| Lost SQLite store, and disk rollback or wipe; 3 members or more | 4 | 0 | 2 | 12,934 |
| First record | 4 | 1 | 2 | 206,345 |
| First record, and disk rollback or wipe | 3 | 1 | 2 | 134,056 |
| Revision, and disk rollback | 3 | 1 | 2 | 45,806 |
| Up to 3 of 5 retired, lost store | 5 | 0 | 1 | 642 |

| Finding | Fix |
|---|---|
| **Stale read after `retire`** (2 transitions): with all members retired, zero confirmations sufficed. Requiring one was not enough (4 machines, 4 transitions): a deposed leader of A, C, D confirmed with A alone, after its successor had published on C, D and both were retired. | Retired members count in confirmations. The leader writes a record without them first. |
| An old disk with a lost store defeats a membership of two that was replaced. | Stated in the fault model, and kept as a test. |
| An old disk defeats the only machine that `retire` leaves. | Stated in the fault model. |

## Review findings

Each has a test in `tests/simulation/test_scripted_faults.py` that fails without the fix.

- Errors were counted per worker, so one checksum error that 8 workers reported failed the job. They count per generation.
- With etcd, a stopped or paused job of three machines showed no `saved_step` after losing one: confirmation needs all
  three, and nothing wrote a new record. A failed confirmation now does. Doing so on every departure would shrink the
  membership during each orderly shutdown.
- With one full disk of two, every retry trained a few steps and left another save on the healthy disk. After two
  such generations, training waits for the first save.
- Periodic repair used old disk listings, so it never noticed lost files of an idle job.
- Each reconnection during a pause or after the end leaked a worker object in the leader.

The new simulator scenarios (stop, `until_step`, revision, overflow, origin, `min_workers`, joint rollback) found nothing
that these had not.

The fault tests found one more: a finished job whose copies were all corrupt reported `finished` again, from unread
disk listings. Now a generation, which reads every copy, completes the job whenever there are enough workers for one.
