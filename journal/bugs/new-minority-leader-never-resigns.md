# A leader with too few workers never resigned

**Found by.** The independent test of the core.

**How it showed.** With `--min-workers 4`, two of five machines lost their link to the leader. All reached the follower, and the job stayed paused.

**Cause.** Only fewer than two machines, or a missing quorum for a proposed record, counted as isolation.

**Fix.** A worker that has tried all coordinators for T says so in its requests, and a follower passes that on through the store. The leader then resigns if
the job is paused or it lacks a write quorum, but not in the first 3T of its term.

**Test.** `test_leader_gives_way_to_a_follower_that_the_needed_machines_reach[False]`.

**Rejected.** Resigning whenever workers are lacking. A job that only waits for machines would change its leader every 3T, and readers would lose the head each time.
