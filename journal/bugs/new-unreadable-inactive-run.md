# EIO in an inactive run paused the current job

**Found by** the independent test of the operator's tools.

**How it showed.** The machine was quarantined, although the current run was intact.

**Cause.** Each probe described all runs, and failed with any of them.

**Fix.** An inactive run that cannot be read is logged and left out of that answer.

**Test.** `test_unreadable_inactive_run_does_not_hide_the_current_one` fails on e7e2432, and passes now. The script `unreadable_old_run_blocks_current_job` exits 0.
