# Two voters that had promised another leader counted as proof

**Found by** the second independent test of the core: two of five voters crashed between their promise to a second coordinator and its first record. The first coordinator heard them, and answered step 435 while the second answered 3645.

**Cause.** Two of five share a disk with every read quorum, but not with every write quorum. So the promise was the only evidence, and the next promise replaced it.

**Fix.** A voter whose promise is past its own record raises the count that is needed: to a majority at the start of a term, and to all skipped voters later. The record has that count before the voter stores it.

**Test.** `test_voters_that_have_only_promised_another_leader_are_no_proof`.

**Cost.** The same follows a term of the leader's own store that has ended between its promises and its record.
