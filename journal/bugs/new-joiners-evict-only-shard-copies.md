# Joiners made a machine delete the only cached copy of a shard

**Found by.** The independent test of the clients.

**Symptom.** Three machines with a small `--cache-size` trained through an outage of the store. Three more joined, and the job paused: 3 to 6 of 63 shards were in no cache. It was a regression of the second copies.

**Cause.** `set_share` freed room for second copies that it had not fetched. It deleted former shards at once, although their new owners lacked them.

**Fix.** Only the share evicts a shard. A second copy is fetched when there is room, which is at the latest after the owners have the former shards.

**Test.** `test_second_copies_do_not_evict_a_shard_that_its_new_owners_lack` in `tests/data/test_shard_caches.py`.

**Cost.** With full caches, a second copy may stay on its former machine.
