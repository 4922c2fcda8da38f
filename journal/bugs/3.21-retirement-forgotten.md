# A confirmed `retire` was forgotten at a change of leader

**Found by** the independent test of the commit protocol. Three machines were retired 4T apart, and the job stayed paused.

**Cause.** Until the quorum is back, a retirement was only in the leader's memory. With etcd, a leader without a quorum resigns every 3T.

**Fix.** It is written to the control store first, [like a stop](3.20-stop-forgotten.md), with `--accept-unknown-saves` until the next publication.
The request then waits up to 3 s for the voters, if they can store it. Repeating it is accepted.

**Tests.** `test_retirements_of_separate_terms_add_up` and `test_retirement_without_a_quorum_outlives_the_coordinator`.

**Cost.** `retire` fails while the store cannot be written.
