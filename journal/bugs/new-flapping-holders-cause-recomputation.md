# Quarantined holders caused a recomputation

**Found by** the independent test of the core. Both holders of a chunk were quarantined as flapping, and the job recomputed 1,344 steps while they were connected.

**Cause.** Optional quarantines ended for a shortage or a missing quorum, but not for missing chunks.

**Fix.** They also end before a recomputation. Each machine is tried once for each saved step, or one with broken links could prevent the recomputation forever.

**Test.** `test_flapping_holders_of_a_chunk_cause_no_recomputation`. **Cost.** A faulty machine can end one more generation.
