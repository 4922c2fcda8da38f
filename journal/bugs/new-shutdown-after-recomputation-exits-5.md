# A shutdown after a stopped job's recomputation exited with 5

**Found by** the independent test of the [fix for replacements during an outage](new-replacement-during-outage-exits-0.md), of which it was a regression. No data was lost.

**Cause.** The recomputation's `Start` marked the job as running again, but a leader sends `Done` only once. So the coordinator's orderly exit looked like a crash.

**Fix.** A `Start` after `Done` on the same connection leaves the mark clear.

**Test.** `test_shutdown_after_a_recomputation_of_a_stopped_job_exits_with_0`. The reproduction script passes.
