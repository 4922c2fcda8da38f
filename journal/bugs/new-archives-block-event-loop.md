# Hundreds of archives blocked the leader's event loop

**Found by** the check of the [leads](../leads.md): with 185 archives of 16,000 chunks, `/healthz` took up to 3.9 s.

**Cause.** Each repair round planned every complete archive again, chunk by chunk. The searches for lost archives and surplus copies also visited every chunk.

**Fix.** A disk's listing of an archive is cached as a bit mask, which takes 0.13 ms for 16,000 chunks. Archives with the same masks are planned once a round.
The leader is a state machine without threads, so the work was reduced, not moved.

**Measured** in one run each, resuming 270 such archives on two machines. Before, an event took up to 0.67 s of processor time within the first 18 rounds. Now the longest
of 84 rounds took 0.72 s, and the last ones 0.4 to 0.6 s, which is the planning of the archives in transit. Neither run copied all archives.

**Cost.** A listing of only 14 chunks takes 14 microseconds, once. Still on the loop are the hashing of a resumed backup's manifests at the start of a term, and the listing of actual surplus copies.

**Test.** `test_the_search_for_lost_archives_is_quick_with_millions_of_chunks`.
