# Machines that handed over an inactive run kept their votes

**Found by** the independent test of the fixes to handovers and the next job.

**How it showed.** The run went on to step 20 on the new machines. The old machines alone, with an empty store, then answered step 10.

**Cause.** An inactive run has no leader, so only the receivers noted that a vote was gone, and a later leader dropped that voter. The old machines were still a quorum.
So was each receiver by itself, once all voters had left, which the independent test of the cluster showed as step 507 and then 73.
That test's set-up, a resume on one receiver, now waits for the other; a property test checks instead that any two read quorums overlap.

**Fix.** A vote is never dropped: it moves to exactly one machine.

1. The receiver gets the leaver's promise, published history and newest stored record.
2. The leaver stores the transfer in its own `state.json`, and from then on refuses the leader that it had promised.
3. The receiver, and the other holder of the ledger, store it too.

A leader counts each vote at its last known holder. A former holder always knows the next one, so quorums overlap as before. A leader that learns of a transfer between
finding the head and its first publication starts a new term. A vote goes to the machine, and then the zone, with the fewest. Received votes move on when a machine with fewer
returns or joins, so a rolling restart leaves one on each. With fewer than two remaining machines nothing moves, as in the current run.

**What failed.** At first a vote moved on only to a lower load. The independent test of this fix showed that a restarted voter then left it on a temporary machine. It now returns to its own voter, at a leader's list or at that voter's start notice.

**Rejected.** A mark that only makes the old disk wait for the receivers: two receivers would still be two quorums. Taking a transfer back when the receiver does not answer: a third machine may already know it.

**Tests.** `test_machines_that_handed_over_an_inactive_run_answer_no_older_step`, `tests/cluster/test_vote_transfers.py`, and the model check's `transfers` configurations.

**Cost.** Resuming such a run needs a read quorum of the new holders, where any one sufficed. A holder that crashes counts like a crashed voter, and so does a leaver whose disk is too full to store the transfer.

[The cluster record](../cluster-record.md) has since replaced this fix.
