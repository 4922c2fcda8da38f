# An adoption kept the older head of an inactive run

**Found by** the independent test of machines and their runs: week 1 returned at step 50, although machines had reported step 100 to the leader of week 2.

**Cause.** The adopted entry won by its order.

**Fix.** An entry has `published_step`, and none below it is chosen, so the run is adopted again from the later voters. The highest step alone would let an abandoned proposal bring back released voters.

**Test.** `test_published_step_outranks_an_adoption_of_retired_voters`.

**Cost.** One more field in each entry.
