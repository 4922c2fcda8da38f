# A machine that returned after its run was deleted could not join

**Found by** a reading of what a leader knows of [deleted runs](new-stale-voter-revives-deleted-run.md), and shown with real processes.

**How it showed.** A machine was down when its job ended. The others exported that run, and deleted it two jobs later; a disk with little room does so at the next job.
The machine then returned, and exited with 2: its run had "neither finished nor been stopped". If the new job differed only in its exclusions, the leader adopted the outdated copy instead,
took the job file for an invalid edit, and exited with 2 itself.

**Cause.** Only a machine that still had a run reported its end.

**Fix.** A deletion record also has the revisions of a finished run, and the leader takes it as a report of the run's end. A copy that is past the deleted step was resumed, and is still refused.

**Test.** `test_machine_that_returns_after_its_run_was_deleted_joins_the_next_job`.

**Limit.** Earlier releases recorded no deletion. Nothing then tells its run from another cluster's unfinished one, so such a machine needs an empty data directory. That case of the test is an expected failure.
