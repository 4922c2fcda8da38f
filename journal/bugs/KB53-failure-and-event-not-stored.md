# A directory said `stopped` after a failure, and a `saved` event could be lost

**Found by** following the testers' [leads](../leads.md).

**Cause.** The commit record has only permanent failures, so that a job resumes with repaired data. And a `saved` event is written after its publication, because no reader may see an unpublished step.

**Fix.** `state_changed` has the exit code of a failure. `status` of a directory that would say `stopped` reports that failure, if the last term had a generation. A term that only refused its job file changes nothing.
The leader writes the fields of a `saved` event to `pending-event.json` when it proposes the save. A later term of that coordinator logs them if their chain hash is that of the head.

**Rejected.** Storing either in the record: the failure would become permanent, and the durations would enlarge every record.

**Tests.** `tests/cluster/coordinator/test_abnormal_ends.py`, where both were expected failures.

**Cost.** One small write without `fsync` for each save. If another coordinator publishes a later step first, the event is still lost.
