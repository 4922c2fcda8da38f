# A follower whose writes timed out kept the lease

**Found by.** The independent test of the connectors.

**How it showed.** With etcd's responses to one follower delayed by 1.2 s, a healthy coordinator did not lead for 60 s.

**Cause.** Each write took effect although its request failed. The follower then saw its own URL and wrote again, which the others took for a renewal.

**Fix.** After two such writes in a row, a candidate writes only once the lease has been unchanged for twice its duration. The others need it only once.

**Test.** `test_candidate_whose_writes_time_out_does_not_keep_the_lease`.
