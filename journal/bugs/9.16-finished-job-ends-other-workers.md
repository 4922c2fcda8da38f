# The repeated command of a finished job ended the next job's workers

**Found by** the independent tests of unattended jobs (9.16) and of the clients' record (9.22).

**How it showed.** While week 2's coordinator was down, week 1's command told its workers that the job had ended. The same server answered 404 for the ledger, the metrics and `stop`.

**Cause.** It sent `Done` on every connection, and had three routes.

**Fix.** It first probes each machine, and sends `Done` only if that has this job's run, or none. It serves the ledger from the bundle, the metrics and `stop`, and answers 503 for the rest of the API.

**Tests.** `test_a_finished_job_does_not_end_the_workers_of_the_next`, `test_a_finished_job_answers_the_documented_routes`.

**Cost.** A machine that still has an earlier job's run, and never joined this one, is not released by a repetition.

**After the independent test of this fix.** It still ended the machines that replayed the bundle, which have the same job hash; the settings hash is now compared too.
And if the backup was incomplete, its term switched the next job's machines back, and then ended them. Such a term now leaves machines alone whose run has not ended, and exits with 5 if no others connect. No leader's last `Done` goes to them.
The tests are `test_a_finished_job_does_not_end_the_workers_of_its_replay` and `test_a_job_that_completes_its_backup_takes_no_machine_from_the_next`.
That repair first compared only the settings hash. The independent check of the clients' record showed it for a next job that differs only in its exclusions, so the revisions and the run id are compared too.
