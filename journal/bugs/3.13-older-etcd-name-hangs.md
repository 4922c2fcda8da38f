# An older job's etcd name hung the job

**Found by.** The independent test of the job's lifecycle.

**Symptom.** Week 3 with week 1's name stayed in `starting`.

**Cause.** The leader took the run id from the store's record without comparing its settings.

**Fix.** `find_foreign_run_problem` refuses such a record, for leaders and followers alike.

**Test.** `test_leader_refuses_the_store_of_another_job` in `tests/cluster/control/commit/test_revisions.py`.

**Cost.** None.
