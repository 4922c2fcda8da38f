# Second copies of shards took longer than the weekly job

**Found by** the comparison of the manual with that of d4ffc713.

**How it showed.** It was documented: for 45 minutes in the weekly job, an outage of the store together with one lost machine paused training.

**Cause.** [Speed work](../bulk-pages.md) delayed and paced those copies.

**Fix.** They start as soon as a machine has its own share, at full speed, as in d4ffc713. A joiner's share is still copied lazily, because its former owners keep theirs meanwhile.

**Test.** `test_second_copies_are_neither_delayed_nor_paced` in `tests/datasets/test_shard_caches.py` failed before. It replaces the test of the delay.

**Cost.** Not measured again. [Earlier](../bulk-pages.md), shares and second copies together filled the weekly job's links for 50 s, and running copies raised a step's processor time for pages from 22 to 33 ms.
