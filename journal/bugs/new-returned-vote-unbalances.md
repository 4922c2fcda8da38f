# A returned vote left one machine with two votes and another with none

**Found by** CI: `test_staying_machines_are_a_read_quorum_and_any_two_overlap[9]` failed with the counts 1, 2, 1, 1, 0. In a loop it failed 19 of 54 runs.

**Cause.** Random disk ids break the ties between receivers, so the seed does not fix the history. While balancing, a machine returned a vote to its voter even if that one held a received vote
and had balanced already. The loss of that machine then took two votes of the inactive run.

**Fix.** While balancing, a vote returns only to a voter with the fewest votes, so every move goes to such a machine. A leaving machine returns its votes as before.

**Test.** `tests/cluster/test_vote_transfers.py::test_vote_does_not_return_to_a_voter_that_holds_another`. The unchanged property test then passed 51 of 51 runs of seed 9, 65 of seeds 0 to 11, and 61 new seeds.

**Cost.** Two machines may keep each other's votes until the run is resumed.
