# Removing an added exclusion was ignored

**Found by.** The independent test of the commit protocol.

**Symptom.** `train` with the job file from before an edit exited 0 with the edited job's weights.

**Cause.** Any earlier job hash was taken for a follower that had missed the edit.

**Fix.** Only a process that has published, or has followed a leader that published, may lead with an earlier file
(`Term.may_be_outdated`). Any other is refused by name. Two other rules were considered and dropped. Having seen a lease
renewed is not enough: of two coordinators that restart with the earlier file, the second would follow the first until
its refusal, and then take over. Refusing such a follower at its start would end the failover of a cluster whose hosts
get the edited file one by one; it serves the run's revision, and with `--exit-when-done` it exits 2 at the end.

**Test.** `test_edited_run_refuses_the_earlier_job_and_its_later_bundle` in `tests/cli/test_job_edits.py`.

**Cost.** If all coordinators restart, one needs the edited file.
