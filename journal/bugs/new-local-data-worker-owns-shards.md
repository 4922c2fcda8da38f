# A machine with a local dataset owned shards that nobody cached

**Found by.** The independent test of the clients.

**Symptom.** One of three machines of an `s3://` job had `worker --data COPY`. The caches stayed at 62% of the dataset, and an outage of the store paused the job.

**Cause.** Every computing machine owns shards, but one with a local dataset answered no request for pages.

**Fix.** Such a machine serves all shards from its records file, as a full cache would. Requesters verify each page, as before. Leaving it out of the assignment would have changed the protocol.

**Test.** `test_machine_with_a_local_dataset_serves_its_shards` in `tests/data/test_object_store.py`.

**Cost.** That machine now sends its share of the pages, like the others.
