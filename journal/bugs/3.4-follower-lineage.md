# An export through a follower dropped an exclusion by value

**Found by.** The independent test of the commit protocol.

**Symptom.** A follower with the earlier job file answered with its own lineage, so the next week's dataset included an
erased customer.

**Cause.** A revision was only a hash in the commit record. Its lineage stayed on the coordinator that had read the
edited file.

**Fix.** The record has `lineage_hash` and `values_hash`. The leader sends these files and the bitmaps to each voter
before the record, in parts of 1 MiB, because one can be larger than a message. A new leader loads what it lacks from
the voters. Followers forward `/v1/lineage/`.

**Test.** `test_follower_takes_over_with_the_values_of_an_edit` in `tests/cli/test_job_edits.py`;
`tests/simulation/test_edits.py`.

**Cost.** Each voter stores the files of every revision, and the leader holds the current ones in memory. The first
commit of a revision, and a new voter, wait for the transfer. Not timed.
