# A flipped seed in the coordinator trained another job

**Found by.** The fault model listed it; the independent test of faulty hardware reproduced it.

**How it showed.** One bit of `seed` flipped in the coordinator, a worker restarted, and wrong steps were published.

**Cause.** Each plan carried the leader's job, and nobody compared it with the record's job hash.

**Fix.** The leader keeps a checksum of its job, and checks it after it has encoded a plan and before it sends the job to a voter.
A plan also has the record's job hash, which each worker checks, as does each voter. A failed check ends the term. The next term
would have used the same damaged settings, so the candidate keeps an encoded copy with a checksum, and decodes the job from it.

**Test.** `test_wrong_value_in_the_leader_reaches_no_disk_and_no_plan` and `test_next_term_has_an_intact_job`.

**Rejected.** A check by the workers alone blames every worker for the leader's fault. An exit of the coordinator stops a job that can go on.
