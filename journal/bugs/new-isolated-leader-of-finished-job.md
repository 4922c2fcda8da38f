# The isolated leader of a finished job kept the lease

**Found by.** The independent test of the core.

**How it showed.** All machines reached only the follower, and `export` found no intact copy.

**Cause.** A leader never resigned in a final state.

**Fix.** It resigns if [a follower reports waiting workers](new-minority-leader-never-resigns.md), and its own machines lack a quorum or a chunk of the
saved step or an archive. Without such a report it stays: the machines may have exited, and no successor could then report the result.

**Test.** `test_leader_gives_way_to_a_follower_that_the_needed_machines_reach[True]`.
