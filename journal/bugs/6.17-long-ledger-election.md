# With a long ledger, followers took the lease from each other

**Found by.** The independent test at scale.

**How it showed.** After the leader of a run with 400,000 steps was killed, terms started again and again without a save.

**Cause.** The new leader hashed the whole ledger in one event, for longer than the lease. It also did not renew the lease while it read its own copy.

**Fix.** Each page is checked when it arrives, and encoded when it is sent. The lease is renewed during the read. `/v1/history` is encoded in parts.
The timeouts for reading and writing the coordinator's copy grow by 0.1 ms for each entry, and a voter's work on a ledger counts as progress of its disk.

**Test.** `test_no_event_makes_a_new_leader_hash_the_whole_ledger` and `test_lease_is_renewed_while_the_history_is_read`.

**Rerun.** One term, and a save 41 s after the kill, on an overloaded host. An earlier attempt there timed out in its set-up.
