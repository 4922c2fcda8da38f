# A voter that was late once stayed out for 12T

**Found by** an independent review, which made the simulator deliver the peer lists and so shifted its seeded histories. It was not run on real processes.

**How it showed.** Of 7 machines, two had each answered one record late. The loss of a chunk's three holders then left 2 of 5 voters, and the job paused until `retire`.

**Cause.** Every delay above T/5 excluded a voter for 12T, and a cluster of up to 15 machines has no successor.

**Fix.** A voter that answers within T, and was not slow in the 2T before, returns at once.

| Seeds of 60 in which the loss of all holders pauses the job | Before | After |
|---|---|---|
| 6 machines | 24 | 11 |
| 7 machines | 15 | 4 |

The simulator delays 1% of all messages by up to 0.3T. A loss of most of the remaining voters during an exclusion still pauses the job, as the quorum
rules say. The remaining seeds were not examined one by one.

**Cost.** A voter that is always late by less than T delays two records in each exclusion, not one.

**Tests.** The first two of `tests/simulation/test_late_messages.py` fail without the fix. The seeded test that showed it passes unchanged.
