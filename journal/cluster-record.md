# One record for all runs of a cluster

## Problem

A run in `runs/` has no leader, yet its voters are replaced week after week. A second protocol moved each vote from machine to machine, and balanced the votes again.
It needed fix after fix: votes that stayed on released disks, did not return, piled up on one machine, disabled the rule for zones, or revived a deleted run. A deletion was known only to the
machine that made it, so replacing that machine let a stale copy resume. And a machine that never had a finished run took its job file for an edit of the current one.

Each week's coordinator may have a new store, so only the machines can carry anything from one run to the next.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| One chain of records through all runs, with a switch as an election | Week 2's store is empty, so it would [wait for every voter](choosing-the-head.md) of week 1. One lost machine, or a smaller cluster, would block an unrelated job. |
| The current leader runs a full term for each inactive run | Every message would need a run's name, and every ledger would pass through the leader at each change of voters. |
| One disk id for all runs | One damaged history would void the votes of all runs, and every stored record would need a migration. |
| **The current record lists the other runs, and adopts each when it can** | Chosen. |

## Why it is safe

For a run R, each record that lists R as adopted *is* a record of R: it has the listing record's order and voters, and R's head. So R has one sequence of records, written by the leaders
of several runs, and `choose_head` applies to it. That needs three things:

- A promise binds the machine, not one directory. A machine reports its highest epoch in other runs, and a leader at or below it resigns.
- An adoption is a change of voters. It needs R's readers first, and keeps R's former voters as predecessors until a write quorum of them has stored it. They are the entry's predecessors, not the record's, so their loss never blocks the current job.
- A machine forgets no entry. Before it deletes a run's directory, it moves the promise, the disk id and the list into its machine record.

An adoption waits for *all* voters, because this leader's store says nothing about R. I first wanted a read quorum, with the absent voters kept as witnesses. But then retired machines can adopt an old head under a
higher epoch, which outranks the witness's record unless that is marked as published.

The first version exempted the runs that shared the voters of the leader's own head, which [moved a step back](bugs/new-adoption-trusts-another-run.md).

The new voters need not have R's ledger, since a handover copies it to two machines only. So an entry has the head's step and chain hash, and a leader with an older copy recomputes up to it before it answers.
A tombstone is handled alike.

## Model check

`tests/model_check/cluster_model.py` has two runs whose leaders use any machine at any time, with an empty store or any earlier record. It calls the product's functions for heads, lists and adoptions.
It checks that no electable leader has a lower step than a published one, and that an adopted run needs no machine besides the listing record's voters.
The search is exhaustive for three machines, one election and two records (7,903 states), and for four machines with atomic records of two voters. Longer histories are sampled: 16 transitions on four machines. Tombstones and disk faults are not in this model.

I expected sampling to catch weakened rules, but 300 histories passed without an adoption's readers, and without its predecessors. The search on four machines fails without
either, if the list is ignored, and if a promise binds only one run.

## Cost

- As JSON, an adopted run takes 345 bytes of each record once it is exported, and 1,362 before, with 15 voters. A tombstone takes 620, and 16 are kept. A run that is not adopted takes 2,379.
- No vote moves without a leader, as for the current run.
- If a voter of R is lost before the adoption, R keeps its old voters until that one is retired. The second protocol moved the other votes singly. The status names the machine. Until then, the other voters of an unexported R exit with 6.
- A machine that arrives with a higher epoch from another run costs one change of term.

## What adoption and a return need

Each leader *adopts* an inactive run under the rules of a term without a stored record: all its voters have promised, or are retired. That is an ordinary change of voters, after which the run has the voters of
the current record. The current job never waits for an adoption; its status names the machines that an unexported run lacks. Until then, that run's voters exit with 6 after SIGTERM.
If the other voters are no read quorum, the status asks for `retire --accept-unknown-saves`, which keeps a named machine that has a new disk.

| A coordinator returns to a run that is | It needs |
|---|---|
| Adopted | The voters of the newest record that lists it, and a copy of its ledger. From an older copy, it first recomputes the listed head. |
| Not adopted | The run's own last voters |
| Listed, without a copy on a connected machine | Those voters and the machines that had the copies, before a new run may begin |
| Deleted | Nothing for a new run. From a stale copy, it first recomputes the tombstone's step. |
