# A fault test expected progress without a zone, on an old store

**Found by** the full test suite: all three cases of `test_three_zones_through_every_fault_and_a_total_loss` timed out after 240 s.

**Cause.** The test restores the coordinator's directory from an old copy, destroys three of nine voters, and expected progress. Six voters are a read quorum, which was enough
until a leader without a current store began to [wait for every voter](../choosing-the-head.md). Each log shows one pause of 235 s or more, whose reason names exactly the three machines and `retire`.
The new exit codes, the blob store and the host's load were also suspected, and had no part.

| Option | Result |
|---|---|
| Proceed if all absent voters are in one zone | The leader sees the same if the other two zones were retired, and the absent one went on with replacements. The saved step would move back. |
| Wait only with an empty store, not with an old one | A copy from before a retirement knows no more of it than an empty store does. |
| **Keep the rule, and replace the expectation** | Chosen. The others fail on those arguments, and were not built. |

**Fix.** The test requires the pause without a step, retires the named machines without `--accept-unknown-saves`, and then requires progress. A new phase keeps the old
expectation where it still holds: a new leader with an intact store proceeds without the zone. `test_head_evidence.py` has both cases in the simulator.

**Cost.** The loss of the zone that has the only control store now needs an operator. The guide on zones says so.
