# A leader that answers but publishes nothing

**The problem.** The bit-flip campaigns had seven stalls of a coordinator whose port still answered. Only
[one](bugs/new-ignored-proposal-stalls.md) was explained. A leader that has lost the workers' reports of a save stalls in the same way:
from inside, that save looks like a slow one, and the workers train on without saving.

## Options

| Option | Why not, or result |
|---|---|
| One more check inside the `Leader` for each explained stall | Six of seven were never explained, and the check reads the memory that it doubts. Not built. |
| A deadline on `saved_step` | A step, a save on a slow disk and a recomputation can each take minutes. A deadline that allows them is useless, and a shorter one restarts a healthy job forever. Not built. |
| The workers state the fact, and the driver times it | Chosen. |

## The rule

Each heartbeat says whether the worker has reported its last save as durable and not yet heard of its publication. When all workers
that train say so, only the leader and the voters have work left. `PublicationWatchdog` sits in the driver, outside the `Leader`, and
adds up that time. It starts again from zero while

- voters are missing, since the job must then pause;
- a disk operation has hung for more than T, which the quarantine handles;
- any worker sends something besides heartbeats and confirmations of reads, as a voter does while it receives a large file.

After 12T, plus 0.2 ms for each ledger entry, the term ends. That is the disk timeout twice: once for the voters, once for the store. A new term
rebuilds the `Leader` from the machines. If it stalls too, the damage is in a module or in the driver, and the process exits with 1.

`ProposalStall` stays. A leader that repeats a write forever gets answers, which this rule counts as progress.

**Tested** with real processes and a leader that drops the reports, for one term and for two (`tests/cluster/test_damaged_coordinator.py`).
Whether it ends the six unexplained stalls is not known: they occurred about once in 700 trials, and the campaign was not repeated.

## Stall reports disabled it

The watchdog counted every message but two as progress. Since suspicion, a worker that waits for a publication sends `Stalled`, and answers the leader's ping with `Pong`, so the watchdog never expired.
`test_a_leader_that_loses_a_save_ends_its_term_and_then_its_process` found it. Both messages are now exempt, as any further periodic message must be.

The repair's listings then [disabled it again](bugs/KB29-damaged-coordinator-stalls.md). So it now lists the messages that do count, and one waiting worker suffices if no other is still writing.
