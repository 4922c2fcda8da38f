# A released machine sometimes counted as missing

**Found by** the independent test of the fixes to handovers and the next job.

**How it showed.** In 3 of 15 shutdowns of one machine after the other, a released machine stayed in `missing_machines`.

**Cause.** The worker connected again between its release and its exit.

**Fix.** It no longer connects after a release.

**Test.** `test_released_machine_does_not_connect_again`.
 Before the fix, the same symptom failed `test_every_machine_is_replaced_half_at_a_time_after_sigterm` once, on a loaded host.
