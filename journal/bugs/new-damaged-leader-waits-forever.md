# Flipped bits can still stall a coordinator

**Found by** the [bit-flip campaign](../bit-flip-campaign.md), repeated after the [check of a stalled proposal](new-ignored-proposal-stalls.md). **Open.**

**How it showed.** Seeds 46 to 49 had one stall in 1,000 trials of 20 flips, and no wrong hash. A variant with a tiny model and a timeout of 45 s, which compared no hashes,
ran over 4,000 trials on an overloaded host:

| Symptom | Trials | Cause |
|---|---|---|
| The save waits for two voters, whose requests are pending | Seed 46, trial 190 | Unknown. A request or its answer was probably dropped in the leader. |
| The save waits for its holders, and no request is pending | 2 | Unknown. The leader had a part of the save's reports, and waited for the rest. |
| A status request gets no answer for 45 s | 2 | Unknown. The monitor does not count the time of an overloaded coordinator, so it may only have been late. |
| The status has no worker, although all run | 1 | Unknown |
| `near "PRAEMA": syntax error` | 1 | [A damaged statement](new-damaged-statement-stalls.md); fixed |
| `train` ends with an error | 1 | The injected crashes reached its limit of restarts, as documented |

Wherever a restart followed, it ended the stall. As a control, 5,000 trials of that variant without flips, of which about 1,000 killed the coordinator, had no stall.

**Considered, and not built.** Ending the term after any long save would cover the first two rows. But a slow link or disk looks the same, a new leader needs a larger quorum than
a running one, and a new term does not repair damaged code. It would trade a rare stall for pauses of healthy clusters.

**Test.** `test_leader_that_loses_the_reports_of_a_save_publishes_again` in `tests/simulation/test_leader_memory.py` is an expected failure.
