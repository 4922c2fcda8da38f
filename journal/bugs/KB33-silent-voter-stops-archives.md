# A silent voter stopped training at an archive step

**Found by** a reading of [the entry on suspicion](../suspicion.md#not-done), and measured in the simulator: 4.6 s with T = 20 s. With fewer than six voters the wait was T.

**Cause.** The steps wait for an archive's publication, which needs every voter. A suspect kept its vote until it counted as slow or lost.

**Fix.** The workers already report a stall while they wait for a publication. If all voters that lack the proposal are then suspects, and no member is one, the leader proposes it without them.
The conditions are those for a slow voter: a majority has stored it, and no zone needs them. A suspect gets no new vote, and regains its own as soon as it answers. The leader also pings late voters that are not members yet.

| Not chosen | Why |
|---|---|
| Take every suspect's vote at once | Each pause of 0.3 s would lower the number of losses that the job survives, although no step waits |
| Train on past an unpublished archive | The next archive would wait instead, and a new leader could resume from memory past an archive that no record names |

**What remains.** With three zones of one voter each and no other machine, the steps still wait for T. Without that vote, the loss of another zone would leave no read quorum, which the manual promises.
Until T has passed, a pause and the loss of that zone look the same, and after a pause the job must still survive the loss of another zone. The manual states the wait.
It is an expected failure: `test_only_voter_of_a_zone_stops_the_steps_only_briefly`.

**Tests.** `tests/simulation/test_silent_voters.py`, and `tests/faults/test_silent_voters.py` with real processes.

**Cost.** During such a pause the job has one voter fewer, as after a crash, and writes two more records.
