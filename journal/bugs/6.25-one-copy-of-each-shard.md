# One lost shard stalled training during an outage

**Found by.** Known from the journal and the documents, and confirmed by an independent test.

**Symptom.** With the store down, one flipped bit in a cached shard, or one lost machine, paused the job.

**Cause.** Each shard had one cached copy, which was not synced.

**Fix.** The machine that ranks second for a shard, and so would own it next, copies it from the owner. The store is still read once. Each machine
keeps polling for missing copies, hashes its second copies whenever their files change, and syncs what it writes.

**Test.** `test_a_lost_machine_does_not_stall_training_during_an_outage` in `tests/data/test_object_store.py`. Three tests there that counted one copy
now count two.

**Cost.** Up to twice the cache space: second copies stop at `--cache-size`, or by default at a quarter of the free disk. A shard without room for
one, or the loss of both, still needs the store.
