# Coordinators lacked the bitmap of an edit

**Found by.** The independent test of the commit protocol, and that of the connectors.

**Symptom.** Machines that asked a coordinator with the earlier job file for a bitmap were quarantined, and `export`
exited 2 after a failover.

**Cause.** Each coordinator served only the files of its own job.

**Fix.** Bitmaps are [files of the revision](3.4-follower-lineage.md). The leader serves them, and followers
forward. A coordinator leads only with all of them.

The first rerun failed on a loaded host. The workers took over three failure timeouts to start, so the leader resigned
before its edit was published. A follower with the earlier file trained past `from_step`, and the edit was refused. A
leader with an unpublished edit now waits for 24 failure timeouts. Of two reruns after that, both at a load average
above 120, one finished. The other was `paused` at its deadline, with no quarantine for a bitmap; it needs all eight
workers, and its logs were not kept.

**Test.** `test_follower_leads_only_with_the_bitmaps_of_the_stored_revision` in `tests/cluster/control/commit/test_revisions.py`.

**Cost.** Up to 15 more copies of each bitmap, at one bit per record. If a leader with an unpublished edit is cut off
from the machines, the failover takes 120 s instead of 15 s by default.
