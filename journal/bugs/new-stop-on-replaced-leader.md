# `stop` on a replaced leader returned an old step

**Found by** the independent test of the core: after a read of step 472, the answer had step 97.

**Cause.** A record whose local write ended after the request counted as a confirmation, although the voters had stored it before a pause.

**Fix.** Only a record that was proposed after the request counts. Otherwise the voters confirm the read.

**Test.** `test_stop_takes_only_a_later_proposal_as_a_confirmation`. **Cost.** None.
