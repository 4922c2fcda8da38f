# A coordinator that was cut off at a `stop` resumed the job

**Found by** the independent review of [KB46](KB46-stop-and-second-store.md). On the real programs, a proxy cut a second coordinator off just before the stop, and the voters restarted in a time namespace an hour ahead. The job stopped at step 826, and was at 1673 ten seconds after the takeover.

**Cause.** Only the stop's age, by the voters' clocks, said that it was later than that coordinator's start.

**Fix.** A leader asks each listed coordinator for its random process id every failure timeout. The stop's record lists those ids, and binds them without a clock. A restarted process has another id, so it still resumes.

**Rejected.** Resuming every process that the list lacks, which would need no clock at all. It resumes for one that was loading its job, or was cut off since its start, even if all clocks are right.

**Limit.** A process that none of the leader's requests has reached, as one that started in the last failure timeout and was then cut off, still depends on the age. [other-stores.md](../other-stores.md#a-stop) has the two histories.

**Tests.** `test_stop_binds_a_running_coordinator_after_every_voters_clock_has_jumped`, whose other case is that limit, `test_restart_of_a_coordinator_that_a_stop_lists_resumes` and `test_stop_lists_the_process_of_the_other_coordinator`.

**Cost.** One request to each other listed coordinator every failure timeout, for which nothing waits, and an optional field in the record.
