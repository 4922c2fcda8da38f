# `--retire-after` counted the wrong time

**Found by** the independent test of the core: a coordinator that was paused for 17 s retired voters that had been down for 4 s. The simulator showed that on etcd it could also never expire.

**Cause.** The timer compared start times that included the pause. It restarted whenever the newest known record changed, which an unpublished proposal does in every term, and whenever a name left the list of missing voters.

**Fix.** It counts only the time in which this coordinator polled as the leader, restarts only at a later publication, and keeps overdue voters. A connected disk is never overdue.

**Test.** `test_pause_of_the_coordinator_does_not_count_toward_retire_after`, `test_retire_after_outlasts_terms_beside_an_unpublished_proposal`.

**Cost.** Coordinators that lead in turn each count their own time.
