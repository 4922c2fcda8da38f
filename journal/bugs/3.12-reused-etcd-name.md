# A follower answered for another job

**Found by.** The independent test of the operator's tools.

**Symptom.** With a reused etcd name, week 2's URL reported `finished`, and exported week 1's model.

**Cause.** Followers forwarded to whoever held the lease.

**Fix.** A forwarded request has the follower's settings hash, and a leader with another one refuses it. `JobGuard`
compares the job with the store's record and the leader's revision, and exits 2.

**Test.** `test_follower_refuses_another_job_and_a_late_edit` in `tests/cli/test_job_edits.py`.

**Cost.** One more request before the first forwarded one.
