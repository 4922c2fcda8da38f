# An outage of etcd at the end left the workers running

**Found by** the independent test of the last fixes to the operator's tools. A lone `coordinator --exit-when-done` exited 0 during the outage, and its workers never exited. Commit e7e2432 did not have it.

**Cause.** `Done` is held back until the outcome is written. That write was retried until the lease had expired, and the ended term had closed its connections.

**Fix.** If the term has ended after the write, the coordinator stays, and the next term delivers `Done`. It costs a wait for the control store.

**Test.** `tests/cluster/test_outages_after_the_end.py`. The reproduction script passes.

**The other order.** The same check then saw the write give up just before the lease ended (3 of 6 runs). The leader and the workers exited without a stored outcome,
so a second coordinator never did. The write now has three attempts, which outlast the lease (`test_a_failed_write_of_the_outcome_is_repeated`).
